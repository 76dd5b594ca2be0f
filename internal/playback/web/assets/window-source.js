// Feeds a pipeline from the rewind playlist, for a viewer that is behind. Unlike the live endpoint, it skips no segment.

import { parseSegments, parseVariants, resolvePosition } from "./playlist.js";
import { Exchange, SILENCE_TIMEOUT_MS, sleepFor, startRequest, StatusError } from "./request.js";
import { NO_CAPACITY_PROBLEM } from "./session.js";

/** @import { Pipeline } from "./pipeline.js" */
/** @import { ListedSegment, Position } from "./playlist.js" */
/** @import { RenditionSelector } from "./renditions.js" */
/** @import { Session } from "./session.js" */

/** A directory node and a server may each hold an entry request for 8 s. */
const ENTRY_TIMEOUT_MS = 18_000;
const SEGMENT_TIMEOUT_MS = 4_000;
const PROBE_INTERVAL_MS = 1_000;
/** Only a reload shows a new segment, a takedown or a raid. It also keeps the slot. */
const RELOAD_INTERVAL_MS = 2_000;
const IDLE_POLL_MS = 100;
/** The STABLE-VARIANT-ID of a broadcast that declares no renditions. */
const UNDECLARED_VARIANT = "source";

export class WindowSource {
  isIdle = false;
  /** Whether the window had lost the position of the constructor. */
  hasSkipped = false;
  /** Whether the window has lost the segment that the pipeline needs next. */
  hasExpired = false;

  #session;
  #pipeline;
  #renditions;
  #position;
  /** The URL of the media playlist, or "" if the next request is for the entry. */
  #playlistUrl = "";
  #rendition = "";
  #reloadAt = 0;
  #hasEndList = false;
  /** @type {ListedSegment[]} Those that the pipeline lacks, including any that have expired. */
  #pending = [];
  #initialization = { uri: "", bytes: new Uint8Array() };

  /**
   * @param {Session} session
   * @param {Pipeline} pipeline
   * @param {RenditionSelector} renditions
   * @param {Position} [position] Where an empty pipeline starts.
   */
  constructor(session, pipeline, renditions, position) {
    this.#session = session;
    this.#pipeline = pipeline;
    this.#renditions = renditions;
    this.#position = position;
  }

  hasEnded() {
    return this.#hasEndList && this.isIdle;
  }

  /** @returns {number} The seconds of media that the server has and the pipeline lacks. */
  getBacklog() {
    return this.#pending.reduce((sum, { seconds }) => sum + seconds, 0);
  }

  /**
   * Loads one playlist or segment, or waits briefly.
   * @param {AbortSignal} signal
   */
  async loadNext(signal) {
    const { raid } = this.#session;
    const reloadAt = Math.min(this.#reloadAt, raid.target && !raid.isRefused() ? raid.switchAt : Infinity);
    try {
      if (!this.#playlistUrl) {
        await this.#loadEntry(signal);
      } else if (performance.now() >= reloadAt) {
        await this.#loadPlaylist(signal);
      } else if (this.#pending.length > 0 && !this.hasExpired && this.#pipeline.hasRoom()) {
        await this.#loadSegment(this.#pending[0], signal);
      } else {
        await sleepFor(Math.min(IDLE_POLL_MS, reloadAt - performance.now()), signal);
      }
    } catch (error) {
      this.#playlistUrl = "";
      if (!(error instanceof StatusError) || error.response.status !== 403 || error.problemType !== NO_CAPACITY_PROBLEM) {
        throw error;
      }
      this.#renditions.recordRefusal();
      await sleepFor(IDLE_POLL_MS, signal);
    }
  }

  /** @param {AbortSignal} signal */
  async #loadEntry(signal) {
    const url = this.#session.buildUrl(`/hls/${this.#session.stream}/rewind.m3u8`, { rendition: "" });
    const request = startRequest(url);
    // A node that holds the request answers the probe, and a node that hangs does not.
    const timer = setInterval(() => fetch(new URL("/healthz", url), { mode: "no-cors", signal: AbortSignal.timeout(SILENCE_TIMEOUT_MS) })
      .catch((error) => request.controller.abort(error)), PROBE_INTERVAL_MS);
    const variants = parseVariants(await new Exchange(request, signal, ENTRY_TIMEOUT_MS).readText().finally(() => clearInterval(timer)));
    const hasRenditions = variants.length > 1 || variants[0].name !== UNDECLARED_VARIANT;
    this.#renditions.setList(hasRenditions ? variants : []);
    const name = this.#renditions.selectRendition();
    const variant = variants.find((candidate) => candidate.name === name) ?? variants[0];
    this.#renditions.current = this.#rendition = hasRenditions ? variant.name : "";
    this.#setPlaylistUrl(variant.url);
    this.#reloadAt = 0;
  }

  /** @param {string} url */
  #setPlaylistUrl(url) {
    const [credentials, , region] = new URL(url).pathname.split("/").slice(4).map(decodeURIComponent);
    this.#playlistUrl = url;
    Object.assign(this.#session, { origin: new URL(url).origin, token: credentials.split("~")[0], region });
  }

  /**
   * Puts the newest signature into the session's path.
   * @param {string} uri Relative to the media playlist.
   * @param {AbortSignal} signal
   */
  #startExchange(uri, signal) {
    const url = new URL(uri, this.#playlistUrl);
    const credentials = [this.#session.token, this.#session.query.get("signature")].filter(Boolean).join("~");
    url.pathname = url.pathname.split("/").with(4, encodeURIComponent(credentials)).join("/");
    return new Exchange(startRequest(url), signal, uri ? SEGMENT_TIMEOUT_MS : this.#session.getHeaderTimeout());
  }

  /** @param {AbortSignal} signal */
  async #loadPlaylist(signal) {
    const exchange = this.#startExchange("", signal);
    const [response, playlist] = [await exchange.readHeaders(), await exchange.readText()];
    const listed = parseSegments(playlist);
    this.#session.acceptResponse(response);
    this.#session.raid.readHeaders(response.headers);
    this.#setPlaylistUrl(response.url);
    if (this.#position) {
      this.hasSkipped = this.#position.segmentNumber < listed[0].number;
      this.#pipeline.startAt(resolvePosition(listed, this.#position));
      this.#position = undefined;
    }
    const nextNumber = this.#pipeline.getNextNumber();
    this.#pending = [...this.#pending.filter(({ number }) => number < listed[0].number), ...listed.filter(({ number }) => number >= nextNumber)];
    this.hasExpired = nextNumber < listed[0].number;
    this.isIdle = this.#pending.length === 0;
    this.#hasEndList = playlist.includes("#EXT-X-ENDLIST");
    this.#reloadAt = performance.now() + RELOAD_INTERVAL_MS;
  }

  /**
   * @param {ListedSegment} segment
   * @param {AbortSignal} signal
   */
  async #loadSegment(segment, signal) {
    if (this.#renditions.selectRendition(this.#pipeline.openSegment?.rendition) !== this.#rendition) {
      this.#playlistUrl = "";
      return;
    }
    try {
      await (segment.isGap ? this.#pipeline.skipSegment(segment.number) : this.#copySegment(segment, signal));
    } catch (error) {
      if (!(error instanceof StatusError) || ![404, 410].includes(error.response.status)) {
        throw error;
      }
      this.#pipeline.skipSegment(segment.number);
      this.#reloadAt = 0; // The playlist tells an expired segment from a takedown.
    }
    this.#pending.shift();
  }

  /**
   * The initialization section precedes each segment, as at the live endpoint, so a segment that has begun there can continue here.
   * @param {ListedSegment} segment
   * @param {AbortSignal} signal
   */
  async #copySegment({ number, uri, mapUri, isDiscontinuous }, signal) {
    const initializationUri = mapUri && `${mapUri}#${this.#rendition}`;
    if (initializationUri !== this.#initialization.uri) {
      const body = mapUri ? await (await this.#startExchange(mapUri, signal).readHeaders()).arrayBuffer() : new ArrayBuffer(0);
      this.#initialization = { uri: initializationUri, bytes: new Uint8Array(body) };
    }
    const exchange = this.#startExchange(uri, signal);
    this.#session.server = (await exchange.readHeaders()).headers.get("Bitlark-Server") ?? "";
    this.#pipeline.beginBody({ number, rendition: this.#rendition, offset: 0, isDiscontinuous, isStreamed: false });
    this.#pipeline.writeChunk(this.#initialization.bytes);
    for await (const chunk of exchange.readChunks()) {
      this.#renditions.recordChunk(chunk.length, this.#pipeline.getReceivedSeconds());
      this.#pipeline.writeChunk(chunk);
    }
    this.#pipeline.endSegment();
  }
}
