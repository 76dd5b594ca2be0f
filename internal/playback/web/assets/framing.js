// Finds where the bytes of a segment can be cut. A streamed response does not mark the ends of its parts.

export const PACKET_BYTES = 188;
const BOX_HEADER_BYTES = 8;

/** Follows MPEG-TS. The demuxer recognizes the end of a frame only two frames later, which would add to the latency. */
export class PacketScanner {
  /** @type {Map<number, boolean>} For each PID of a track, whether its latest PES packet is whole. */
  #isWhole = new Map();

  /**
   * Returns whether packets ends between the PES packets of all tracks. A muxer pads only the last transport packet of each.
   * @param {Uint8Array} packets Whole transport packets, which follow those of the previous call.
   */
  scanPackets(packets) {
    for (let offset = 0; offset < packets.length; offset += PACKET_BYTES) {
      const [, first, second, control, adaptationLength, adaptationFlags] = packets.subarray(offset, offset + 6);
      const [pid, hasAdaptation] = [(first & 0x1f) << 8 | second, (control & 0x20) !== 0];
      const payload = packets.subarray(offset + (hasAdaptation ? 5 + adaptationLength : 4), offset + PACKET_BYTES);
      const startsPes = (first & 0x40) !== 0 && payload[0] === 0 && payload[1] === 0 && payload[2] === 1;
      if (payload.length > 0 && (startsPes || this.#isWhole.has(pid))) {
        const clockBytes = adaptationFlags === 0x10 || adaptationFlags === 0x50 ? 6 : 0;
        const hasOnlyKnownFields = clockBytes > 0 || (adaptationFlags & 0x1f) === 0;
        this.#isWhole.set(pid, hasAdaptation && (adaptationLength === 0 || adaptationFlags === 0 || hasOnlyKnownFields && adaptationLength > 1 + clockBytes));
      }
    }
    return this.#isWhole.size > 0 && [...this.#isWhole.values()].every(Boolean);
  }
}

/** @param {Uint8Array} bytes The start of a segment. */
export function isMp4(bytes) {
  return /^(ftyp|styp|moov)$/.test(readBoxType(bytes, 0));
}

/**
 * @param {Uint8Array} bytes
 * @param {number} offset
 */
function readBoxType(bytes, offset) {
  return String.fromCharCode(...bytes.subarray(offset + 4, offset + BOX_HEADER_BYTES));
}

/**
 * Returns the offset of the first moof box, and the end of the last whole mdat box or 0.
 * @param {Uint8Array} bytes
 */
export function findWholeFragments(bytes) {
  const view = new DataView(bytes.buffer, bytes.byteOffset, bytes.length);
  let [start, end] = [-1, 0];
  for (let offset = 0; offset + BOX_HEADER_BYTES <= bytes.length;) {
    const type = readBoxType(bytes, offset);
    const isLarge = view.getUint32(offset) === 1; // The size then follows the type, in 64 bits.
    const size = isLarge && offset + 2 * BOX_HEADER_BYTES <= bytes.length ? view.getUint32(offset + 12) : view.getUint32(offset);
    start = start < 0 && type === "moof" ? offset : start;
    offset += size < BOX_HEADER_BYTES ? Infinity : size;
    end = type === "mdat" && offset <= bytes.length ? offset : end;
  }
  return [Math.max(start, 0), end];
}
