// Chooses among the broadcaster's renditions. It falls at once, even inside a segment, and rises one step at a time.

import { LinkMeter } from "./link-meter.js";

/** @typedef {{name: string, bitrate: number}} Rendition */

/** The share of the link that a rendition may declare. The rest is for the container, and for catching up. */
const USABLE_SHARE = 0.8;
/** The wait before a rise. It grows with each rise that fails within PROBATION_MS. */
const RISE_DELAY_MS = 4_000;
const MAX_RISE_DELAY_MS = 120_000;
const PROBATION_MS = 15_000;
/** For this long, the page reports a slow link, and avoids a rendition that has stopped. */
const MEMORY_MS = 10_000;
/** A rate that is measured for less time is mostly that of TCP's slow start. */
const MIN_BUSY_TIME_MS = 500;

export class RenditionSelector {
  /** @type {Rendition[]} Highest first, or empty for a broadcast with one rendition. */
  list = [];
  /** The rendition of the latest response. */
  current = "";
  /** The viewer's choice in the menu, or "" for the automatic one. */
  choice = "";
  link = new LinkMeter();

  /** @type {string | undefined} Replaces current with the next request. */
  #replacement;
  #changedAt = performance.now();
  #risenAt = -Infinity;
  #riseDelayMs = RISE_DELAY_MS;
  #slowAt = -Infinity;
  /** @type {Map<string, number>} When the server last lacked each rendition. */
  #missingTimes = new Map();

  /** @param {Rendition[]} list */
  setList(list) {
    this.list = list;
    this.current = list.some(({ name }) => name === this.current) ? this.current : "";
  }

  /**
   * @param {Headers} headers Of a live response.
   * @param {number} after The viewer's last segment.
   */
  readHeaders(headers, after) {
    this.list = [...(headers.get("Bitlark-Renditions") ?? "").matchAll(/([^ ,=]+)=(\d+)/g)].map(([, name, bitrate]) => ({ name, bitrate: Number(bitrate) }));
    this.current = headers.get("Bitlark-Rendition") ?? "";
    if (Number(headers.get("Bitlark-Missing")) > after) {
      this.#missingTimes.set(this.current, performance.now());
      this.#replacement = this.#findFitting(this.#getBitrate())?.name;
    }
  }

  isLinkLimited() {
    return !this.choice && this.list.length > 1 && this.current !== this.list[0].name;
  }

  /** Whether the link is too slow, and no lower rendition can be chosen. */
  isLinkTooSlow() {
    return performance.now() - this.#slowAt < MEMORY_MS;
  }

  /** Call it while playback has stalled. */
  recordStall() {
    if (this.link.isFallingBehind() && this.link.getBusyTime() > 2 * MIN_BUSY_TIME_MS) {
      this.fallBelow(this.link.getBusyRate());
    }
  }

  shouldAbandonBody() {
    if (this.link.isFallingBehind() && this.link.getBusyTime() > MIN_BUSY_TIME_MS && this.link.getBusyRate() < this.#getBitrate()) {
      this.fallBelow(this.link.getBusyRate());
    }
    return this.#replacement !== undefined;
  }

  /** @param {number} linkRate In bit/s. By default it is only known to be too low for the current rendition. */
  fallBelow(linkRate = this.#getBitrate()) {
    const now = performance.now();
    const lower = this.#findFitting(linkRate * USABLE_SHARE);
    if (!lower || lower.bitrate >= this.#getBitrate() || this.#findChoice()) {
      this.#slowAt = now;
    } else if (this.#replacement === undefined) {
      this.#replacement = lower.name;
      this.#riseDelayMs = now - this.#risenAt < PROBATION_MS ? Math.min(4 * this.#riseDelayMs, MAX_RISE_DELAY_MS) : RISE_DELAY_MS;
      this.#risenAt = -Infinity;
      this.link.restartBusyTime();
    }
  }

  /**
   * Returns the rendition for the next request, or "" for the server's default.
   * @param {string} [openRendition] That of a segment that has begun.
   */
  selectRendition(openRendition) {
    const now = performance.now();
    const capacity = this.link.estimateCapacity();
    const isSettled = openRendition === undefined && now - this.#changedAt > RISE_DELAY_MS;
    if (isSettled && capacity < this.#getBitrate()) {
      this.fallBelow(capacity);
    }
    const higher = this.#listAvailable().findLast(({ bitrate }) => bitrate > this.#getBitrate());
    let name = this.#replacement ?? (openRendition === undefined ? this.#findChoice()?.name : undefined);
    if (!name && isSettled && higher && higher.bitrate < capacity * USABLE_SHARE && now - this.#changedAt > this.#riseDelayMs) {
      [name, this.#risenAt] = [higher.name, now];
    }
    this.#replacement = undefined;
    if (name && name !== this.current) {
      [this.current, this.#changedAt] = [name, now];
    }
    return this.current;
  }

  #getBitrate() {
    return this.list.find(({ name }) => name === this.current)?.bitrate ?? 0;
  }

  #listAvailable() {
    return this.list.filter(({ name }) => performance.now() - (this.#missingTimes.get(name) ?? -Infinity) > MEMORY_MS);
  }

  #findChoice() {
    return this.#listAvailable().find(({ name }) => name === this.choice);
  }

  /**
   * Returns the highest rendition up to maxBitrate, or else the lowest.
   * @param {number} maxBitrate
   */
  #findFitting(maxBitrate) {
    const available = this.#listAvailable();
    return available.find(({ bitrate }) => bitrate <= maxBitrate) ?? available.at(-1);
  }
}
