// Converts the bytes of segments for Media Source while they arrive. The work is done by the transmuxer of hls.js, in its worker.
// The worker's messages are no public interface of hls.js, so an upgrade needs the browser tests.

import { findWholeFragments, isMp4, PACKET_BYTES, PacketScanner } from "./framing.js";

/**
 * A period is a run of segments with continuous timestamps and constant tracks.
 * @typedef {{type: string, initialization: Uint8Array<ArrayBuffer>}} Track
 * @typedef {{name: string, pieces: Uint8Array<ArrayBuffer>[], start: number, end: number}} Run Times are seconds from the period's start.
 * @typedef {object} Fragment
 * @property {number} segmentNumber
 * @property {Run[]} runs Video is first.
 * @property {Map<string, Track>} [tracks] Those whose initialization section is new. The names are video, audio and audiovideo.
 * @property {number} [periodTimestamp] Only at a period's start: its timestamp in the media, in seconds.
 * @property {boolean} [endsSegment]
 *
 * @typedef {{data1: Uint8Array<ArrayBuffer>, data2?: Uint8Array<ArrayBuffer>, startPTS: number, endPTS: number, type: string}} RemuxedTrack
 * @typedef {{container: string, codec?: string, initSegment: Uint8Array<ArrayBuffer>}} RemuxedHeader
 * @typedef {{video?: RemuxedTrack, audio?: RemuxedTrack, initSegment?: {tracks?: Record<string, RemuxedHeader>, initPTS: number, timescale: number}}} RemuxResult
 */

export const MediaSourceClass = window.MediaSource ?? window.ManagedMediaSource;
/** The detection of MPEG-TS needs several packets. */
const MIN_PROBE_BYTES = 10 * PACKET_BYTES;

/** Each period has a transmuxer of its own in the worker. */
let latestInstance = 0;

export class Transmuxer {
  #worker;
  #onFragment;
  #onError;
  #firstInstance = latestInstance + 1;
  #segmentNumber = 0;
  #pendingBytes = new Uint8Array();
  #isMp4 = false;
  #isPacketized = false;
  #scanner = new PacketScanner();
  #needsPeriod = true;
  /** Whether a track has appeared inside the period. It can start only at a keyframe, with the next segment. */
  #hasLateTrack = false;
  #outputPeriod = { instance: 0, trackNames: /** @type {string[]} */ ([]) };

  /**
   * It takes worker from any earlier Transmuxer.
   * @param {Worker} worker
   * @param {(fragment: Fragment) => void} onFragment
   * @param {(cause: string) => void} onError
   */
  constructor(worker, onFragment, onError) {
    this.#worker = worker;
    this.#onFragment = onFragment;
    this.#onError = onError;
    worker.onmessage = ({ data }) => data.instanceNo >= this.#firstInstance && this.#handleMessage(data);
    worker.onerror = (event) => onError(event.message ?? "the transmuxer has not loaded");
  }

  /**
   * @param {number} number
   * @param {boolean} startsPeriod
   */
  beginSegment(number, startsPeriod) {
    this.#segmentNumber = number;
    this.#pendingBytes = new Uint8Array();
    this.#needsPeriod ||= startsPeriod || this.#hasLateTrack;
    this.#hasLateTrack = false;
  }

  /**
   * @param {Uint8Array} chunk
   * @param {boolean} mayEndPart Whether the next chunk may be late.
   */
  writeChunk(chunk, mayEndPart) {
    const bytes = new Uint8Array(this.#pendingBytes.length + chunk.length);
    bytes.set(this.#pendingBytes);
    bytes.set(chunk, this.#pendingBytes.length);
    this.#pendingBytes = bytes;
    if (!this.#needsPeriod || bytes.length >= MIN_PROBE_BYTES) {
      const sent = this.#sendPendingBytes();
      const isBetweenFrames = this.#isPacketized && this.#scanner.scanPackets(sent);
      // An earlier flush could begin the period with only some of its tracks.
      if (isBetweenFrames && mayEndPart && this.#outputPeriod.instance === latestInstance) {
        this.#flushFrames(false);
      }
    }
  }

  endSegment() {
    this.#sendPendingBytes();
    this.#flushFrames(true);
  }

  /** @param {boolean} endsSegment */
  #flushFrames(endsSegment) {
    this.#worker.postMessage({ instanceNo: latestInstance, cmd: "flush", chunkMeta: { ...this.#buildChunkMeta(), endsSegment } });
  }

  #buildChunkMeta() {
    return { sn: this.#segmentNumber, level: 0, part: -1, id: 1, transmuxing: {} };
  }

  /** The worker would keep each MP4 fragment until the next begins, so it gets only whole ones. Returns what was sent. */
  #sendPendingBytes() {
    const bytes = this.#pendingBytes;
    if (this.#needsPeriod) {
      [this.#isMp4, this.#isPacketized, this.#scanner] = [isMp4(bytes), bytes[0] === 0x47, new PacketScanner()];
    }
    const [mediaStart, end] = this.#isMp4 ? findWholeFragments(bytes) : [0, bytes.length - (this.#isPacketized ? bytes.length % PACKET_BYTES : 0)];
    if (end === 0) {
      return new Uint8Array();
    }
    const start = this.#needsPeriod ? mediaStart : 0;
    let state;
    if (this.#needsPeriod) {
      this.#beginPeriod(bytes.slice(0, start));
      state = { discontinuity: true, contiguous: false, accurateTimeOffset: false, trackSwitch: true, timeOffset: 0, initSegmentChange: false };
    }
    const data = bytes.buffer.slice(start, end);
    this.#pendingBytes = bytes.subarray(end);
    this.#worker.postMessage({ instanceNo: latestInstance, cmd: "demux", data, decryptdata: null, chunkMeta: this.#buildChunkMeta(), state }, [data]);
    return bytes.subarray(start, end);
  }

  /** @param {Uint8Array} initSegmentData */
  #beginPeriod(initSegmentData) {
    const [mpeg, mp3, ac3] = ["audio/mpeg", 'audio/mp4; codecs="mp3"', 'audio/mp4; codecs="ac-3"'].map((type) => MediaSourceClass.isTypeSupported(type));
    const config = JSON.stringify({ progressive: !this.#isMp4, forceKeyFrameOnDiscontinuity: true, maxAudioFramesDrift: 1 });
    this.#worker.postMessage({ cmd: "reset", resetNo: latestInstance, instanceNo: ++latestInstance, id: "main", config, typeSupported: { mpeg, mp3, ac3 } });
    this.#worker.postMessage({ cmd: "configure", instanceNo: latestInstance, config: { initSegmentData, duration: 0, defaultInitPts: null } });
    this.#needsPeriod = false;
  }

  /** @param {{event: string, instanceNo: number, data: {sn: number, endsSegment?: boolean, chunkMeta: {sn: number}, remuxResult: RemuxResult, reason?: string}}} message */
  #handleMessage({ event, instanceNo, data }) {
    if (event === "transmuxComplete" && data) {
      this.#handleResult(instanceNo, data.chunkMeta.sn, data.remuxResult);
    } else if (event === "flush" && data.endsSegment) {
      this.#onFragment({ segmentNumber: data.sn, runs: [], endsSegment: true });
    } else if (event === "hlsError" && data.reason?.includes("demuxer")) { // Other errors cost only a frame or an unsupported track.
      this.#onError("it is neither MPEG-TS nor fragmented MP4");
    }
  }

  /**
   * @param {number} instance
   * @param {number} segmentNumber
   * @param {RemuxResult} result
   */
  #handleResult(instance, segmentNumber, { video, audio, initSegment }) {
    const headers = Object.entries(initSegment?.tracks ?? {});
    let periodTimestamp;
    if (instance !== this.#outputPeriod.instance) {
      if (!initSegment?.tracks) {
        return;
      }
      this.#outputPeriod = { instance, trackNames: headers.map(([name]) => name) };
      periodTimestamp = initSegment.initPTS / initSegment.timescale;
    }
    const { trackNames } = this.#outputPeriod;
    const runs = [video, audio].flatMap((run) =>
      run ? { name: run.type, pieces: run.data2 ? [run.data1, run.data2] : [run.data1], start: run.startPTS, end: run.endPTS } : []);
    this.#hasLateTrack ||= instance === latestInstance && runs.some(({ name }) => !trackNames.includes(name));
    const tracks = new Map(headers.filter(([name]) => trackNames.includes(name)).map(([name, { container, codec, initSegment: initialization }]) =>
      [name, { type: codec ? `${container}; codecs="${codec}"` : container, initialization }]));
    this.#onFragment({ segmentNumber, runs: runs.filter(({ name }) => trackNames.includes(name)), tracks, periodTimestamp });
  }
}
