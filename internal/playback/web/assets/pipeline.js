// Takes the bodies of one stream to the video element. It outlasts requests, servers and sources, so a failure costs no buffered media.

import { LatencyController } from "./latency.js";
import { MediaBuffer } from "./media-buffer.js";
import { Transmuxer } from "./transmuxer.js";

/** @import { Position } from "./playlist.js" */
/** @import { Fragment } from "./transmuxer.js" */

const FORWARD_BUFFER_SECONDS = 60;
/** A decoder holds the last frames back until more arrive. */
const MAX_UNPLAYABLE_SECONDS = 1;
const MAX_OPERATION_COUNT = 200;
const RETRY_INTERVAL_MS = 50;

export class Pipeline {
  /** @type {{number: number, rendition: string, byteCount: number} | undefined} The segment that has begun and is not whole. */
  openSegment;
  /** When the buffer last grew, on the clock of performance.now. */
  arrivedAt = 0;
  /** Whether the video element has had media to play. */
  hasStarted = false;
  latency;
  buffer;

  #video;
  #transmuxer;
  #listener;
  #isClosed = false;
  /** The last of a chain of operations on buffer, and how many of them are unfinished. */
  #operation;
  #operationCount = 0;
  #nextNumber = 0;
  /** @type {string | undefined} The rendition of the previous segment, if that is whole. */
  #continuableRendition;
  /** How many bytes of the current body the pipeline has already. */
  #repeatedByteCount = 0;
  #isStreamed = false;
  #receivedSeconds = 0;
  /** @type {Position | undefined} A seek that waits for its media. */
  #startPosition;

  /**
   * @param {HTMLVideoElement} video
   * @param {Worker} worker
   * @param {{onReady: () => void, onError: (cause: string) => void}} listener onReady asks to start each new MediaSource.
   */
  constructor(video, worker, listener) {
    this.#video = video;
    this.#listener = listener;
    this.buffer = new MediaBuffer(video);
    this.latency = new LatencyController(video);
    this.#operation = this.buffer.opened;
    this.#transmuxer = new Transmuxer(worker, (fragment) => this.#enqueueOperation(() => this.#appendFragment(fragment)), listener.onError);
  }

  /** @returns {number} The first segment that is not whole yet, or 0 before the first body. */
  getNextNumber() {
    return this.#nextNumber;
  }

  /** @returns {number} The duration of all media that has reached the buffer. */
  getReceivedSeconds() {
    return this.#receivedSeconds;
  }

  getForwardSeconds() {
    return Math.max(this.buffer.getEnd() - this.#video.currentTime, 0);
  }

  getPosition() {
    return this.#startPosition ?? this.buffer.getPosition();
  }

  /** Whether the video element has stopped at the end of the buffered media. */
  isExhausted() {
    return this.#video.readyState < HTMLMediaElement.HAVE_FUTURE_DATA && this.getForwardSeconds() < MAX_UNPLAYABLE_SECONDS;
  }

  hasRoom() {
    return this.#operationCount === 0 && this.getForwardSeconds() < FORWARD_BUFFER_SECONDS;
  }

  /** Whether the video element takes no media, as in a tab that has never been visible. */
  isBlocked() {
    return this.#operationCount > MAX_OPERATION_COUNT || this.getForwardSeconds() > FORWARD_BUFFER_SECONDS;
  }

  /** @param {Position} position Its offset lies within its segment, which must be the first. */
  startAt(position) {
    this.#startPosition = position;
    this.#nextNumber = position.segmentNumber;
  }

  /** @param {{number: number, rendition: string, offset: number, isDiscontinuous: boolean, isStreamed: boolean}} body */
  beginBody({ number, rendition, offset, isDiscontinuous, isStreamed }) {
    if (this.openSegment?.number !== number || this.openSegment.rendition !== rendition) {
      this.#transmuxer.beginSegment(number, isDiscontinuous || rendition !== this.#continuableRendition);
      this.openSegment = { number, rendition, byteCount: 0 };
      this.#continuableRendition = undefined;
      this.#nextNumber = number;
    }
    this.#repeatedByteCount = this.openSegment.byteCount - offset;
    this.#isStreamed = isStreamed;
  }

  /** @param {Uint8Array} chunk */
  writeChunk(chunk) {
    const added = chunk.subarray(this.#repeatedByteCount);
    this.#repeatedByteCount -= chunk.length - added.length;
    if (this.openSegment && added.length > 0) {
      this.openSegment.byteCount += added.length;
      this.#transmuxer.writeChunk(added, this.#isStreamed);
    }
  }

  endSegment() {
    this.#transmuxer.endSegment();
    this.#continuableRendition = this.openSegment?.rendition;
    this.openSegment = undefined;
    this.#nextNumber++;
  }

  /** @param {number} number */
  skipSegment(number) {
    this.openSegment = this.#continuableRendition = undefined;
    this.#nextNumber = number + 1;
  }

  /** Call it several times a second. */
  repairPlayback() {
    this.buffer.skipHole();
    this.buffer.resumeAfterUnderrun();
    if (this.#operationCount === 0) {
      this.#enqueueOperation(() => this.buffer.fillAudioHole());
    }
  }

  /** The video element keeps its frame, and plays what it has. */
  close() {
    this.#isClosed = true;
  }

  /** @param {() => Promise<void>} operate */
  #enqueueOperation(operate) {
    this.#operationCount++;
    this.#operation = this.#operation.then(() => this.#isClosed ? undefined : operate()).catch((/** @type {Error} */ error) => {
      if (!this.#isClosed) {
        this.#listener.onError(this.#video.error?.message ?? error.message);
      }
    }).finally(() => this.#operationCount--);
  }

  /** @param {Fragment} fragment */
  async #appendFragment(fragment) {
    if (fragment.periodTimestamp !== undefined && fragment.tracks && !this.buffer.acceptsTracks(fragment.tracks)) {
      await this.#replaceBuffer();
    }
    const previousEnd = this.buffer.getEnd();
    await this.#appendWithinQuota(fragment);
    await this.buffer.fillAudioHole();
    const end = this.buffer.getEnd();
    if (this.#isClosed) {
      return;
    }
    if (end > previousEnd) {
      this.arrivedAt = performance.now();
      this.#receivedSeconds += end - previousEnd;
      this.latency.recordArrival(previousEnd, end, this.#isStreamed);
    }
    const startSeconds = this.#startPosition?.offsetSeconds ?? 0;
    if (!this.hasStarted && end > 0 && (end > startSeconds || fragment.endsSegment)) {
      if (startSeconds > 0) {
        this.#video.currentTime = Math.min(startSeconds, end - 0.01);
      }
      this.#startPosition = undefined;
      this.hasStarted = true;
      this.#listener.onReady();
    }
  }

  /** @param {Fragment} fragment */
  async #appendWithinQuota(fragment) {
    while (!this.#isClosed) {
      try {
        return await this.buffer.appendFragment(fragment);
      } catch (error) {
        if (!(error instanceof DOMException) || error.name !== "QuotaExceededError") {
          throw error;
        }
      }
      fragment = { ...fragment, periodTimestamp: undefined };
      await new Promise((resolve) => setTimeout(resolve, 10 * RETRY_INTERVAL_MS));
      await this.buffer.removePlayedMedia(0);
    }
  }

  /** The tracks of a MediaSource are constant. It plays to its end first. A seek to that end never completes. */
  async #replaceBuffer() {
    const video = this.#video;
    while (!this.#isClosed && this.hasStarted && (video.paused || !this.isExhausted())) {
      await this.buffer.fillAudioHole();
      await new Promise((resolve) => setTimeout(resolve, RETRY_INTERVAL_MS));
    }
    if (!this.#isClosed) {
      this.buffer = new MediaBuffer(video);
      this.latency = new LatencyController(video);
      this.hasStarted = false;
      await this.buffer.opened;
    }
  }
}
