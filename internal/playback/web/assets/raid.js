// Counts down to an announced raid, from the headers of media playlists.

import { PLAYLIST_TIMEOUT_MS, probeNode } from "./session.js";

/**
 * This long before the switch the source stops loading, and its playlist is read once more. That detects a late
 * cancellation, and replaces the connection of an aborted request, so the switch needs no handshake.
 */
const CONFIRMATION_LEAD_MS = 300;

export class RaidCountdown {
  /** The announced stream, or "". */
  target = "";
  /** Whether target has refused the viewer, who then stays. */
  isRefused = false;
  /** The time of the switch, on the clock of performance.now. */
  switchAt = 0;

  /** The ID of the announcement whose switch has been attempted. */
  #attemptedId = /** @type {string | undefined} */ (undefined);
  #timer = 0;
  #switchStream;
  #setLoading;

  /**
   * @param {(target: string) => void} switchStream
   * @param {(isLoading: boolean) => void} setLoading Stops or continues the requests for the source.
   */
  constructor(switchStream, setLoading) {
    this.#switchStream = switchStream;
    this.#setLoading = setLoading;
  }

  /**
   * @param {string} playlistUrl
   * @param {(name: string) => string | null} getHeader
   */
  readHeaders(playlistUrl, getHeader) {
    const target = getHeader("Bitlark-Raid") ?? "";
    const id = getHeader("Bitlark-Raid-Id") ?? "";
    if (target === this.target && id === this.#attemptedId) {
      return;
    }
    this.cancelCountdown();
    if (!target) {
      return;
    }
    const delayMs = Number(getHeader("Bitlark-Raid-Delay"));
    this.target = target;
    this.switchAt = performance.now() + delayMs;
    if (!this.#isImminent()) {
      this.#timer = setTimeout(() => this.#confirmRaid(playlistUrl), delayMs - CONFIRMATION_LEAD_MS);
    } else {
      this.#timer = setTimeout(() => {
        this.#attemptedId = id;
        this.#switchStream(target);
      }, delayMs);
    }
  }

  cancelCountdown() {
    clearTimeout(this.#timer);
    this.#timer = 0;
    this.target = "";
    this.#attemptedId = undefined;
    this.isRefused = false;
  }

  #isImminent() {
    return this.target !== "" && this.switchAt - performance.now() <= 2 * CONFIRMATION_LEAD_MS;
  }

  /**
   * After a failure, the player's next reload continues the countdown.
   * @param {string} playlistUrl
   */
  async #confirmRaid(playlistUrl) {
    const timer = this.#timer;
    this.#setLoading(false);
    probeNode(playlistUrl).catch(() => {}); // The switch loads a playlist and a segment at once.
    const response = await fetch(playlistUrl, { signal: AbortSignal.timeout(PLAYLIST_TIMEOUT_MS) }).catch(() => undefined);
    if (timer !== this.#timer) {
      return;
    }
    if (response?.ok) {
      this.readHeaders(playlistUrl, (name) => response.headers.get(name));
    }
    if (!response?.ok || !this.#isImminent()) {
      this.#setLoading(true);
    }
  }
}
