// Counts down to an announced raid, from the headers of media playlists.

import { PLAYLIST_TIMEOUT_MS } from "./session.js";

/** The playlist is read again this long before the switch, to detect a late cancellation. */
const CONFIRMATION_LEAD_MS = 300;

export class RaidCountdown {
  /** The announced stream, or "". */
  target = "";
  /** Whether the switch to target has been attempted. A viewer that it refused stays. */
  isAttempted = false;
  /** The time of the switch, on the clock of performance.now. */
  switchAt = 0;

  #timer = 0;
  #switchStream;

  /** @param {(target: string) => void} switchStream */
  constructor(switchStream) {
    this.#switchStream = switchStream;
  }

  /**
   * @param {string} playlistUrl
   * @param {(name: string) => string | null} getHeader
   */
  readHeaders(playlistUrl, getHeader) {
    const target = getHeader("Bitlark-Raid") ?? "";
    if (target === this.target && this.isAttempted) {
      return;
    }
    this.cancelCountdown();
    if (!target) {
      return;
    }
    const delayMs = Number(getHeader("Bitlark-Raid-Delay"));
    this.target = target;
    this.switchAt = performance.now() + delayMs;
    if (delayMs > 2 * CONFIRMATION_LEAD_MS) {
      this.#timer = setTimeout(() => this.#confirmRaid(playlistUrl), delayMs - CONFIRMATION_LEAD_MS);
    } else {
      this.#timer = setTimeout(() => {
        this.isAttempted = true;
        this.#switchStream(target);
      }, delayMs);
    }
  }

  cancelCountdown() {
    clearTimeout(this.#timer);
    this.#timer = 0;
    this.target = "";
    this.isAttempted = false;
  }

  /**
   * After a failure, the player's next reload continues the countdown.
   * @param {string} playlistUrl
   */
  async #confirmRaid(playlistUrl) {
    const timer = this.#timer;
    const response = await fetch(playlistUrl, { signal: AbortSignal.timeout(PLAYLIST_TIMEOUT_MS) }).catch(() => undefined);
    if (response?.ok && timer === this.#timer) {
      this.readHeaders(playlistUrl, (name) => response.headers.get(name));
    }
  }
}
