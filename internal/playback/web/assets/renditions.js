// Chooses among the broadcaster's renditions. It falls at once, even inside a segment, and rises one step at a time.

import { LinkMeter } from "./link-meter.js";

/** @typedef {{name: string, bitrate: number}} Rendition */

/** The share of the link that a rendition may declare. The rest is for the container, and for catching up. */
const USABLE_SHARE = 0.8;
/** The wait before a rise that the link's measured capacity allows. */
const RISE_DELAY_MS = 4_000;
/** The wait before any other rise. BBR paces at its own estimate, which rises only with the load, so bursts can hide a faster link. */
const PROBE_DELAY_MS = 10_000;
/** After a rise that fails within PROBATION_MS, that rendition waits for this time. Each further failure doubles it. */
const MIN_PROBE_BACKOFF_MS = 15_000;
const MAX_PROBE_BACKOFF_MS = 60_000;
/** A rate at which the link was full rules out probes above it for this long, unless bursts exceed it by CHANGE_FACTOR. */
const SATURATION_MEMORY_MS = 120_000;
const CHANGE_FACTOR = 1.25;
const PROBATION_MS = 15_000;
/** For this long, the page reports a slow link, and avoids a rendition that has stopped. */
const MEMORY_MS = 10_000;
/** A rate that is measured for less time is mostly that of TCP's slow start. */
const MIN_BUSY_TIME_MS = 500;
/** How far the media may fall behind. A limited link has a wider buffer, which gives BBR the time to find its rate after a rise. */
const MAX_DEFICIT_SECONDS = 0.3;
const MAX_LIMITED_DEFICIT_SECONDS = 0.7;

export class RenditionSelector {
  /** @type {Rendition[]} Highest first, or empty if the broadcast declares none. */
  list = [];
  /** The rendition of the latest response. */
  current = "";
  /** The viewer's choice in the menu, or "" for the automatic one. */
  choice = "";

  #link = new LinkMeter();
  /** @type {string | undefined} Replaces current with the next request. */
  #replacement;
  #changedAt = performance.now();
  #risenAt = -Infinity;
  /** @type {Map<string, {at: number, delayMs: number}>} The latest failed rise to each rendition. */
  #backoffs = new Map();
  #saturation = { at: -Infinity, rate: 0 };
  #slowAt = -Infinity;
  /** @type {Map<string, number>} When the server last refused each rendition. */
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
    /** @type {{name: string, bitrate_bps: number}[]} */
    const declared = JSON.parse(headers.get("Bitlark-Renditions") ?? "[]");
    if (headers.has("Bitlark-Segment")) {
      this.list = declared.map(({ name, bitrate_bps: bitrate }) => ({ name, bitrate })).sort((first, second) => second.bitrate - first.bitrate);
      this.current = headers.get("Bitlark-Rendition") ?? "";
    }
    if (Number(headers.get("Bitlark-Missing")) > after) {
      this.recordRefusal();
    }
  }

  /** The server lacks the current rendition, or the capacity for it. */
  recordRefusal() {
    this.#missingTimes.set(this.current, performance.now());
    this.#replacement = this.#findFitting(this.#getBitrate())?.name;
  }

  isLinkLimited() {
    return !this.choice && this.list.length > 1 && (this.current !== this.list[0].name || this.#isOnProbation());
  }

  /** Whether the link is too slow, and no lower rendition can be chosen. */
  isLinkTooSlow() {
    return performance.now() - this.#slowAt < MEMORY_MS;
  }

  /** Call it while playback has stalled. */
  recordStall() {
    if (this.#link.getDeficit() > MAX_DEFICIT_SECONDS && this.#link.getBusyTime() > 2 * MIN_BUSY_TIME_MS) {
      this.fallBelow(this.#link.getBusyRate());
    }
  }

  /**
   * Returns whether a lower rendition should replace the current one.
   * @param {number} byteCount
   * @param {number} receivedSeconds The duration of all media before this chunk.
   */
  recordChunk(byteCount, receivedSeconds) {
    this.#link.recordChunk(byteCount, receivedSeconds);
    const maxDeficit = this.isLinkLimited() ? MAX_LIMITED_DEFICIT_SECONDS : MAX_DEFICIT_SECONDS;
    if (this.#link.getDeficit() > maxDeficit && this.#link.getBusyTime() > MIN_BUSY_TIME_MS && this.#link.getBusyRate() < this.#getBitrate()) {
      this.fallBelow(this.#link.getBusyRate());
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
      const previousDelayMs = this.#isOnProbation() ? this.#backoffs.get(this.current)?.delayMs ?? 0 : 0;
      this.#backoffs.set(this.current, { at: now, delayMs: Math.min(Math.max(2 * previousDelayMs, MIN_PROBE_BACKOFF_MS), MAX_PROBE_BACKOFF_MS) });
      this.#saturation = { at: now, rate: linkRate };
      this.#risenAt = -Infinity;
      this.#link.restartBusyTime();
    }
  }

  /**
   * Returns the rendition for the next request, or "" for the server's default.
   * @param {string} [openRendition] That of a segment that has begun.
   */
  selectRendition(openRendition) {
    const now = performance.now();
    const isSettled = openRendition === undefined && now - this.#changedAt > RISE_DELAY_MS;
    const higher = this.#listAvailable().findLast(({ bitrate }) => bitrate > this.#getBitrate());
    let name = this.#replacement ?? (openRendition === undefined ? this.#findChoice()?.name : undefined);
    if (!name && isSettled && higher && this.#mayRise(higher)) {
      [name, this.#risenAt] = [higher.name, now];
    }
    this.#replacement = undefined;
    if (name && name !== this.current) {
      [this.current, this.#changedAt] = [name, now];
    }
    return this.current;
  }

  /** @param {Rendition} higher */
  #mayRise({ name, bitrate }) {
    const [now, backoff, capacity, { at, rate }] = [performance.now(), this.#backoffs.get(name), this.#link.estimateCapacity(), this.#saturation];
    const seemsToFit = bitrate < capacity * USABLE_SHARE;
    const mayFit = bitrate < rate || capacity > rate * CHANGE_FACTOR || now - at > SATURATION_MEMORY_MS;
    const isBackingOff = backoff && now - backoff.at < (seemsToFit ? MIN_PROBE_BACKOFF_MS : backoff.delayMs);
    return !isBackingOff && (seemsToFit || mayFit && now - this.#changedAt > PROBE_DELAY_MS);
  }

  #isOnProbation() {
    return performance.now() - this.#risenAt < PROBATION_MS;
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
