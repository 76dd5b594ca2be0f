// An adaptive jitter buffer: it keeps a live viewer as near to the newest media as the recent arrivals have allowed.
//
// The lag of a media time is the clock minus that time. Playback does not stall while its own lag exceeds the lag with which each
// piece of media arrives. One rule therefore covers parts, whole segments of any duration, and a bad link.

/** What stays in the buffer when the latest of the recent arrivals repeats. */
const PART_MARGIN_SECONDS = 0.2;
/** An encoder that uploads whole segments is late by up to one of them after a takeover. */
const SEGMENT_MARGIN_SECONDS = 2;
/** Covers a failed rise to a higher rendition. */
const LIMITED_LINK_MARGIN_SECONDS = 1.5;
/** How long an arrival counts. Each stall within STALL_MEMORY_SECONDS after the first doubles that. */
const MEMORY_SECONDS = 20;
const MAX_MEMORY_SECONDS = 160;
const STALL_MEMORY_SECONDS = 300;
/** Arrivals before the latest RECENT_SECONDS add at most MAX_WIDENING_SECONDS. */
const RECENT_SECONDS = 5;
const MAX_WIDENING_SECONDS = 4;
/** A longer pause between streamed arrivals is a wait for the broadcaster. */
const PART_PAUSE_SECONDS = 0.1;
const SEEK_THRESHOLD_SECONDS = 4;
/** A correction starts beyond this error, and ends at none. */
const DEAD_BAND_SECONDS = 0.05;
/** Playback is delayed if a new join would be this much nearer to the newest media. */
const DELAY_THRESHOLD_SECONDS = 1.5;
/** The arrivals of this time show the lag of a join to streamed parts. */
const LATEST_PARTS_SECONDS = 1;

export class LatencyController {
  /** Whether playback was further behind at the latest adjustment than the latest arrivals require. */
  isDelayed = false;

  #video;
  /** @type {{at: number, lag: number, isStreamed: boolean}[]} */
  #arrivals = [];
  /** @type {number[]} */
  #stallTimes = [];
  #end = 0;
  /** Whether a part has arrived as soon as it existed. */
  #hasReachedEdge = false;
  /** Whether playback has been adjusted since then. A join starts at a keyframe that is up to two segments old. */
  #hasLeftBacklog = false;

  /** @param {HTMLVideoElement} video */
  constructor(video) {
    this.#video = video;
  }

  /**
   * @param {number} start The previous end of the buffer.
   * @param {number} end
   * @param {boolean} isStreamed
   */
  recordArrival(start, end, isStreamed) {
    const [at, previous, video] = [performance.now() / 1000, this.#arrivals.at(-1), this.#video];
    const arrival = { at, lag: at - Math.max(start, video.currentTime), isStreamed };
    this.#end = end;
    if (!this.#hasReachedEdge && isStreamed && previous?.isStreamed && at - previous.at > PART_PAUSE_SECONDS) {
      this.#hasReachedEdge = true;
      this.#arrivals = []; // They were the backlog of the join.
    }
    const isStalled = this.#hasLeftBacklog && !video.paused && !video.seeking && video.currentTime > start - PART_PAUSE_SECONDS;
    if (isStalled && at - (this.#stallTimes.at(-1) ?? -Infinity) > RECENT_SECONDS) {
      this.#stallTimes.push(at);
    }
    this.#stallTimes = this.#stallTimes.filter((time) => at - time < STALL_MEMORY_SECONDS);
    const memorySeconds = Math.min(MEMORY_SECONDS * 2 ** Math.max(this.#stallTimes.length - 1, 0), MAX_MEMORY_SECONDS);
    this.#arrivals.splice(0, this.#arrivals.findLastIndex((earlier) => at - earlier.at > memorySeconds) + 1);
    this.#arrivals.push(arrival);
  }

  /**
   * Call it several times a second while the viewer is live.
   * @param {boolean} isLinkLimited Whether the link keeps the viewer from the highest rendition.
   */
  adjustPlayback(isLinkLimited) {
    const [video, latest] = [this.#video, this.#arrivals.at(-1)];
    if (!latest || video.paused || video.seeking) {
      return;
    }
    const now = performance.now() / 1000;
    /** @param {number} seconds How long before the latest arrival the others count. */
    const findMaxLag = (seconds) => this.#arrivals.reduce((max, { at, lag }) => latest.at - at < seconds ? Math.max(max, lag) : max, now - this.#end);
    const hasParts = this.#arrivals.some(({ isStreamed }) => isStreamed);
    const margin = hasParts ? (isLinkLimited ? LIMITED_LINK_MARGIN_SECONDS : PART_MARGIN_SECONDS) : SEGMENT_MARGIN_SECONDS;
    const toleratedLag = now - video.currentTime - margin;
    const excess = toleratedLag - Math.min(findMaxLag(Infinity), findMaxLag(RECENT_SECONDS) + MAX_WIDENING_SECONDS);
    this.isDelayed = toleratedLag - findMaxLag(latest.isStreamed ? LATEST_PARTS_SECONDS : RECENT_SECONDS) > DELAY_THRESHOLD_SECONDS;
    const seekThreshold = this.#hasReachedEdge && !this.#hasLeftBacklog ? PART_MARGIN_SECONDS : SEEK_THRESHOLD_SECONDS;
    this.#hasLeftBacklog = this.#hasReachedEdge;
    if (excess > seekThreshold) {
      video.currentTime += excess;
      video.playbackRate = 1;
    } else if (Math.abs(excess) > DEAD_BAND_SECONDS) {
      video.playbackRate = excess < 0 ? 0.95 : excess > 1 ? 1.25 : excess > 0.3 ? 1.1 : 1.05;
    } else if (excess * (video.playbackRate - 1) < 0) {
      video.playbackRate = 1;
    }
  }
}
