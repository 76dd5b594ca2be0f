// The announced raid of a stream, from the headers of live responses and media playlists.

export class RaidNotice {
  /** The announced stream, or "". */
  target = "";
  /** The time of the switch, on the clock of performance.now. */
  switchAt = 0;
  /** Whether the latest response has ended the countdown. Only that rules out a late cancellation. */
  isDue = false;

  #id = "";
  /** @type {string | undefined} */
  #refusedId;

  /** @param {Headers} headers Without a target, they cancel the announcement. */
  readHeaders(headers) {
    const delayMs = Number(headers.get("Bitlark-Raid-Delay"));
    this.target = headers.get("Bitlark-Raid") ?? "";
    this.#id = headers.get("Bitlark-Raid-Id") ?? "";
    this.switchAt = performance.now() + delayMs;
    this.isDue = this.target !== "" && delayMs === 0 && !this.isRefused();
  }

  /** The viewer stays, and ignores this announcement. */
  recordRefusal() {
    this.#refusedId = this.#id;
  }

  isRefused() {
    return this.#id === this.#refusedId;
  }
}
