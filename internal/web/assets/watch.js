// Connects the controls of the watch page to a Player.

import { Player } from "./player.js";

const REWIND_STEP_SECONDS = 30;
const REFRESH_INTERVAL_MS = 250;

const video = /** @type {HTMLVideoElement} */ (document.querySelector("video"));
const statusLine = /** @type {HTMLElement} */ (document.getElementById("status"));
const detailsLine = /** @type {HTMLElement} */ (document.getElementById("details"));
const rewindButton = /** @type {HTMLButtonElement} */ (document.getElementById("rewind"));
const liveButton = /** @type {HTMLButtonElement} */ (document.getElementById("live"));

const { stream, fallbacks = "" } = document.body.dataset;
const directoryUrls = [location.origin, ...fallbacks.split(" ").filter(Boolean)];

/**
 * The page's own query, such as its region, applies to the join.
 * @param {number} directoryIndex
 * @param {string} file
 */
function buildEntryUrl(directoryIndex, file) {
  return `${directoryUrls[directoryIndex % directoryUrls.length]}/hls/${stream}/${file}${location.search}`;
}

/** @param {Player} player */
function renderState(player) {
  const status = player.status || (video.paused ? "Paused" : player.isRewind ? "Rewound" : "Live");
  if (statusLine.textContent !== status) {
    statusLine.textContent = status; // A screen reader announces each assignment.
  }
  statusLine.dataset.playing = String(!player.status);
  detailsLine.textContent = player.server && `Server ${player.server} · ${player.getLatency().toFixed(0)} s behind the newest segment`;
  rewindButton.disabled = !player.server;
  liveButton.disabled = !player.isRewind;
}

if (Hls.isSupported()) {
  const player = new Player(video, buildEntryUrl);
  rewindButton.addEventListener("click", () => player.rewindBy(REWIND_STEP_SECONDS));
  liveButton.addEventListener("click", () => player.joinStream(0));
  setInterval(() => renderState(player), REFRESH_INTERVAL_MS);
  player.joinStream(0);
} else {
  statusLine.textContent = `This browser has no Media Source Extensions. Open ${buildEntryUrl(0, "index.m3u8")} in an HLS player.`;
}
