// Connects the controls of the watch page to a Player.

import { buildClipUrl, waitForClipEnd } from "./clip.js";
import { EntrySelector } from "./entries.js";
import { Player, SLOW_LINK_STATUS } from "./player.js";
import { Session } from "./session.js";
import { MediaSourceClass } from "./transmuxer.js";

const REWIND_STEP_SECONDS = 30;
const REFRESH_INTERVAL_MS = 250;

const video = /** @type {HTMLVideoElement} */ (document.querySelector("video"));
const statusLine = /** @type {HTMLElement} */ (document.getElementById("status"));
const detailsLine = /** @type {HTMLElement} */ (document.getElementById("details"));
const rewindButton = /** @type {HTMLButtonElement} */ (document.getElementById("rewind"));
const liveButton = /** @type {HTMLButtonElement} */ (document.getElementById("live"));
const clipButton = /** @type {HTMLButtonElement} */ (document.getElementById("clip"));
const clipLink = /** @type {HTMLAnchorElement} */ (document.getElementById("clip-link"));
const qualityMenu = /** @type {HTMLSelectElement} */ (document.getElementById("quality"));
const heading = /** @type {HTMLElement} */ (document.querySelector("h1"));
const noticeLine = /** @type {HTMLElement} */ (document.getElementById("notice"));

const { stream = "", fallbacks = "" } = document.body.dataset;
/** Ends the checks of the clip link. */
let clipController = new AbortController();

/**
 * Assigns only a changed text, because a screen reader announces each assignment.
 * @param {HTMLElement} element
 * @param {string} text
 */
function setText(element, text) {
  if (element.textContent !== text) {
    element.textContent = text;
  }
}

/** @param {Player} player */
function formatNotice(player) {
  const { raid } = player.session;
  if (raid.target) {
    const seconds = Math.max(Math.ceil((raid.switchAt - performance.now()) / 1000), 0);
    return raid.isRefused() ? `The raid's target ${raid.target} has not admitted you` : `Switching to ${raid.target} in ${seconds} s`;
  }
  if (player.hasExpiredPosition()) {
    return "That position is no longer stored, so playback continues with the oldest video";
  }
  if (player.renditions.isLinkTooSlow()) {
    return `${SLOW_LINK_STATUS}. ${player.renditions.choice ? "Choose a lower quality" : "The broadcaster sends no lower quality"}`;
  }
  if (player.lacksTrack("video")) {
    return `Audio only: ${player.renditions.list.length > 1 ? "this quality" : "the stream"} has no video that this browser can play`;
  }
  return player.lacksTrack("audio") ? "No sound: the stream has no audio that this browser can play" : "";
}

/** @param {Player} player */
function renderQualityMenu({ renditions: { list, current, choice } }) {
  const names = ["", ...list.map(({ name }) => name)];
  if (JSON.stringify(names) !== JSON.stringify([...qualityMenu.options].map(({ value }) => value))) {
    qualityMenu.replaceChildren(...names.map((name) => new Option(name, name, false, name === choice)));
  }
  setText(qualityMenu.options[0], choice ? "Automatic" : `Automatic (${current})`);
  qualityMenu.hidden = list.length < 2;
}

/** @param {Player} player */
function renderState(player) {
  const { session } = player;
  const url = Object.assign(new URL(location.href), { pathname: `/watch/${session.stream}`, search: String(session.query) });
  if (url.href !== location.href) {
    history.replaceState(null, "", url);
    heading.textContent = session.stream;
    document.title = `${session.stream} · Bitlark`;
    video.ariaLabel = `Stream ${session.stream}`;
  }
  const status = player.getStatus();
  setText(statusLine, status);
  setText(noticeLine, formatNotice(player));
  statusLine.dataset.playing = String(status.startsWith("Live") || status === "Rewound");
  const latency = player.getPosition() ? ` · ${player.getLatency().toFixed(1)} s behind live` : "";
  detailsLine.textContent = session.server && `Server ${session.server}${latency}`;
  rewindButton.disabled = clipButton.disabled = !player.getPosition();
  liveButton.disabled = player.isLive && !player.isDelayed();
  renderQualityMenu(player);
}

/** @param {Player} player */
async function showClipLink(player) {
  const position = player.getPosition();
  if (!position) {
    return;
  }
  clipController.abort();
  const { signal } = (clipController = new AbortController());
  /** @type {(text: string, url?: string) => void} */
  const renderLink = (text, url) => {
    if (!signal.aborted) {
      clipLink.textContent = text;
      clipLink.removeAttribute("href");
      Object.assign(clipLink, url && { href: url });
    }
  };
  renderLink("");
  try {
    const url = await buildClipUrl(player.session, position, player.renditions.choice);
    renderLink("Open the clip. Its video is stored for 5 minutes", url);
    await waitForClipEnd(url, signal);
    renderLink("The clip is no longer available");
  } catch (error) {
    renderLink(`No clip: ${/** @type {Error} */ (error).message}`);
  }
}

if (MediaSourceClass) {
  const session = new Session(stream, new EntrySelector([location.origin, ...fallbacks.split(" ").filter(Boolean)]));
  const player = new Player(video, session, window.initialJoin);
  rewindButton.addEventListener("click", () => player.rewindBy(REWIND_STEP_SECONDS));
  liveButton.addEventListener("click", () => {
    player.seekToLive();
    video.focus(); // The button is about to be disabled.
  });
  clipButton.addEventListener("click", () => showClipLink(player));
  qualityMenu.addEventListener("change", () => player.chooseRendition(qualityMenu.value));
  // The video's own timeline covers only what this page has played, and not the window.
  video.addEventListener("keydown", (event) => {
    if (event.key === "Home") {
      event.preventDefault();
      player.rewindBy(Infinity);
    } else if (event.key === "End") {
      event.preventDefault();
      player.seekToLive();
    }
  }, { capture: true });
  addEventListener("message", ({ source, data }) => {
    if (source === window.parent && data?.type === "bitlark-signature" && typeof data.signature === "string") {
      player.renewSignature(data.signature);
    }
  });
  addEventListener("pagehide", () => player.leaveStream());
  addEventListener("pageshow", (event) => event.persisted && player.resumeStream());
  setInterval(() => renderState(player), REFRESH_INTERVAL_MS);
} else {
  window.initialJoin.request.controller.abort();
  statusLine.textContent = `This browser has no Media Source Extensions. Open ${location.origin}/hls/${stream}/index.m3u8${location.search} in an HLS player.`;
}
