// One SourceBuffer, with promises. Its caller awaits each operation before the next.

/** @import { Run, Track } from "./transmuxer.js" */

const SILENCE_TYPE = "audio/aac";
/** One ADTS frame of AAC-LC with 1,024 silent stereo samples at 48 kHz. */
const SILENT_FRAME = [0xff, 0xf1, 0x4c, 0x80, 0x02, 0x1f, 0xfc, 0x21, 0x00, 0x49, 0x90, 0x02, 0x19, 0x00, 0x23, 0x80];
const SILENT_FRAME_SECONDS = 1024 / 48_000;
/** MPEG audio has no timestamps, so the buffer counts them. A smaller difference is rounding. */
const MAX_DRIFT_SECONDS = 0.1;

/**
 * @param {TimeRanges} ranges
 * @returns {{start: number, end: number}[]}
 */
export function listRanges(ranges) {
  return Array.from({ length: ranges.length }, (_, index) => ({ start: ranges.start(index), end: ranges.end(index) }));
}

export class TrackBuffer {
  /** Whether the latest append was silence. */
  isSilent = false;

  #buffer;
  #track;
  /** @type {Track | undefined} What the parser has been prepared for. */
  #parsedTrack;
  #type;

  /**
   * @param {MediaSource} source
   * @param {Track} track
   */
  constructor(source, track) {
    this.#buffer = source.addSourceBuffer(track.type);
    this.#track = track;
    this.#type = track.type;
  }

  listRanges() {
    return listRanges(this.#buffer.buffered);
  }

  getEnd() {
    return this.listRanges().at(-1)?.end ?? 0;
  }

  /** @param {Track} track Applies from the next run. */
  setTrack(track) {
    this.#track = track;
  }

  /**
   * @param {Run} run
   * @param {number} periodStart On the video element's timeline.
   * @param {number} periodTimestamp The same instant in the media's timestamps.
   */
  async appendRun(run, periodStart, periodTimestamp) {
    const { type, initialization } = this.#track;
    const needsInitialization = this.#parsedTrack !== this.#track;
    this.#changeType(type);
    if (type !== "audio/mpeg") {
      this.#buffer.mode = "segments";
      this.#buffer.timestampOffset = periodStart - periodTimestamp;
    } else if (Math.abs(this.#buffer.timestampOffset - periodStart - run.start) > MAX_DRIFT_SECONDS) {
      this.#buffer.abort();
      this.#buffer.timestampOffset = periodStart + run.start;
    }
    this.#parsedTrack = this.#track;
    this.isSilent = false;
    await this.#appendPieces(needsInitialization ? [initialization, ...run.pieces] : run.pieces);
  }

  /**
   * Does nothing in a browser that takes no ADTS.
   * @param {number} start
   * @param {number} end
   */
  async appendSilence(start, end) {
    const frameCount = Math.floor((end - start) / SILENT_FRAME_SECONDS);
    if (frameCount > 0 && window.MediaSource?.isTypeSupported(SILENCE_TYPE)) {
      this.#changeType(SILENCE_TYPE);
      this.#buffer.timestampOffset = start;
      this.#parsedTrack = undefined;
      this.isSilent = true;
      await this.#appendPieces(Array(frameCount).fill(Uint8Array.from(SILENT_FRAME)));
    }
  }

  /**
   * @param {number} start
   * @param {number} end
   */
  removeRange(start, end) {
    this.#buffer.remove(start, end);
    return this.#waitForUpdate();
  }

  /** @param {string} type */
  #changeType(type) {
    if (type !== this.#type) {
      this.#buffer.changeType(type);
      this.#type = type;
    }
  }

  /** @param {Uint8Array[]} pieces */
  #appendPieces(pieces) {
    const bytes = new Uint8Array(pieces.reduce((sum, { length }) => sum + length, 0));
    pieces.reduce((offset, piece) => (bytes.set(piece, offset), offset + piece.length), 0);
    this.#buffer.appendBuffer(bytes);
    return this.#waitForUpdate();
  }

  /** The video element reports any error. */
  #waitForUpdate() {
    return new Promise((resolve) => this.#buffer.addEventListener("updateend", resolve, { once: true }));
  }
}
