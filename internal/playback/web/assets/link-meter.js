// Measures the viewer's link from the arrival times of chunks. A live body arrives at the stream's rate, so only its bursts show the link's.

const ESTIMATE_WINDOW_MS = 4_000;
/** Chunks that are nearer than this belong to one burst. */
const BURST_GAP_MS = 50;
/** A link is busy while its pauses are shorter than this, which allows for a retransmission. */
const BUSY_GAP_MS = 150;
const RATE_WINDOW_MS = 1_000;
/** How much the lag of a healthy link varies from part to part. */
const LAG_VARIATION_SECONDS = 0.3;

export class LinkMeter {
  /** @type {{at: number, byteCount: number}[]} */
  #chunks = [];
  #busySince = 0;
  /** The clock minus the received media, in seconds: at the latest chunk, and the least since the link is busy. */
  #lag = 0;
  #baselineLag = 0;

  /**
   * @param {number} byteCount
   * @param {number} receivedSeconds The duration of all media before this chunk.
   */
  recordChunk(byteCount, receivedSeconds) {
    const at = performance.now();
    this.#lag = at / 1000 - receivedSeconds;
    if (!this.isBusy()) {
      this.restartBusyTime();
    }
    this.#baselineLag = Math.min(this.#baselineLag, this.#lag + LAG_VARIATION_SECONDS);
    this.#chunks.splice(0, this.#chunks.findIndex((chunk) => at - chunk.at < ESTIMATE_WINDOW_MS) >>> 0);
    this.#chunks.push({ at, byteCount });
  }

  isBusy() {
    return performance.now() - (this.#chunks.at(-1)?.at ?? -Infinity) < BUSY_GAP_MS;
  }

  restartBusyTime() {
    this.#busySince = performance.now();
    this.#baselineLag = this.#lag;
  }

  /** @returns {number} By how many seconds the media has fallen behind its playback while the link has been busy. */
  getDeficit() {
    return this.isBusy() ? this.#lag - this.#baselineLag : 0;
  }

  getBusyTime() {
    return this.isBusy() ? performance.now() - this.#busySince : 0;
  }

  /** @returns {number} The bit/s of the latest busy time. */
  getBusyRate() {
    const since = Math.max(this.#busySince, performance.now() - RATE_WINDOW_MS);
    return 8000 * this.#chunks.reduce((sum, { at, byteCount }) => sum + (at > since ? byteCount : 0), 0) / (performance.now() - since);
  }

  /** @returns {number} The bit/s within bursts, or NaN without a chunk. The time of a burst's first chunk is unknown. */
  estimateCapacity() {
    let [totalBytes, totalMs] = [0, 0];
    this.#chunks.forEach(({ at, byteCount }, index) => {
      const gapMs = at - (this.#chunks[index - 1]?.at ?? -Infinity);
      const isWholeBurst = gapMs >= BURST_GAP_MS && (this.#chunks[index + 1]?.at ?? Infinity) - at >= BURST_GAP_MS;
      totalBytes += gapMs < BURST_GAP_MS || isWholeBurst ? byteCount : 0;
      totalMs += gapMs < BURST_GAP_MS ? gapMs : Number(isWholeBurst);
    });
    return 8000 * totalBytes / totalMs;
  }
}
