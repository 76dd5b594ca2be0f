// Connects the controls of the watch page to a Player.

import { EntrySelector } from "./entries.js";
import { Player } from "./player.js";

const REWIND_STEP_SECONDS = 30;
const REFRESH_INTERVAL_MS = 250;

const video = /** @type {HTMLVideoElement} */ (document.querySelector("video"));
const statusLine = /** @type {HTMLElement} */ (document.getElementById("status"));
const detailsLine = /** @type {HTMLElement} */ (document.getElementById("details"));
const rewindButton = /** @type {HTMLButtonElement} */ (document.getElementById("rewind"));
const liveButton = /** @type {HTMLButtonElement} */ (document.getElementById("live"));
const heading = /** @type {HTMLElement} */ (document.querySelector("h1"));
const noticeLine = /** @type {HTMLElement} */ (document.getElementById("notice"));

const { stream = "", fallbacks = "" } = document.body.dataset;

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
function formatNotice({ raid, server, hasAudio, hasExpiredPosition }) {
  if (raid.target) {
    const seconds = Math.max(Math.ceil((raid.switchAt - performance.now()) / 1000), 0);
    return raid.isRefused ? `The raid's target ${raid.target} has not admitted you` : `Switching to ${raid.target} in ${seconds} s`;
  }
  if (hasExpiredPosition) {
    return "That position is no longer stored, so playback continues with the oldest video";
  }
  return server && !hasAudio ? "No sound: the stream has no audio that this browser can play" : "";
}

/** @param {Player} player */
function renderState(player) {
  if (heading.textContent !== player.stream) {
    heading.textContent = player.stream;
    document.title = `${player.stream} · Bitlark`;
    video.ariaLabel = `Stream ${player.stream}`;
    history.replaceState(null, "", Object.assign(new URL(location.href), { pathname: `/watch/${player.stream}`, search: String(player.query) }));
  }
  const status = player.getStatus();
  setText(statusLine, status);
  setText(noticeLine, formatNotice(player));
  statusLine.dataset.playing = String(status === "Live" || status === "Rewound");
  detailsLine.textContent = player.server && `Server ${player.server} · ${player.getLatency().toFixed(0)} s behind the newest segment`;
  rewindButton.disabled = !player.hasPosition();
  liveButton.disabled = player.isLive;
}

if (Hls.isSupported()) {
  const player = new Player(video, stream, new EntrySelector([location.origin, ...fallbacks.split(" ").filter(Boolean)]), window.initialSession);
  rewindButton.addEventListener("click", () => player.rewindBy(REWIND_STEP_SECONDS));
  liveButton.addEventListener("click", () => {
    player.seekToLive();
    video.focus(); // The button is about to be disabled.
  });
  // The video's own timeline covers only its session, and not the window.
  video.addEventListener("keydown", (event) => {
    if (event.key === "Home") {
      event.preventDefault();
      player.rewindBy(Infinity);
    } else if (event.key === "End") {
      event.preventDefault();
      player.seekToLive();
    }
  }, { capture: true });
  addEventListener("pagehide", () => player.leaveStream());
  addEventListener("pageshow", (event) => event.persisted && player.joinStream());
  setInterval(() => renderState(player), REFRESH_INTERVAL_MS);
} else {
  statusLine.textContent = `This browser has no Media Source Extensions. Open ${location.origin}/hls/${stream}/index.m3u8${location.search} in an HLS player.`;
}
