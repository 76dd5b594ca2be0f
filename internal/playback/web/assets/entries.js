// Chooses the node for a join that follows a failure.

import { SILENCE_TIMEOUT_MS } from "./request.js";

const ENTRY_LIST_TTL_MS = 30_000;

export class EntrySelector {
  #listOrigins;
  /** @type {{url: string, region: string, weight: number}[]} The entries that have not been drawn. */
  #servers = [];
  #expiresAt = 0;

  /** @param {string[]} listOrigins The nodes to ask for an entry list, in order of preference. */
  constructor(listOrigins) {
    this.#listOrigins = listOrigins;
  }

  /**
   * Draws a server by weight and without replacement, from the nearest region that has one.
   * Without an entry list, it returns one of listOrigins.
   * @param {string} region "" lets the node choose.
   * @param {string} failedOrigin
   */
  async drawOrigin(region, failedOrigin) {
    if (this.#servers.length === 0 || performance.now() > this.#expiresAt) {
      await this.#fetchList(region);
    }
    const others = this.#servers.filter((server) => server.url !== failedOrigin);
    const candidates = others.filter((server) => server.region === others[0].region);
    let remainingWeight = Math.random() * candidates.reduce((sum, server) => sum + server.weight, 0);
    const drawn = candidates.find((server) => (remainingWeight -= server.weight) < 0);
    this.#servers = others.filter((server) => server !== drawn);
    return drawn?.url ?? this.#listOrigins[0];
  }

  /** @param {string} region */
  async #fetchList(region) {
    const [origin, ...otherOrigins] = this.#listOrigins;
    try {
      const response = await fetch(`${origin}/v1/entry?${new URLSearchParams({ region })}`, { signal: AbortSignal.timeout(SILENCE_TIMEOUT_MS) });
      this.#servers = [...(await response.json()).servers];
      this.#expiresAt = performance.now() + ENTRY_LIST_TTL_MS;
    } catch {
      this.#servers = [];
      this.#listOrigins = [...otherOrigins, origin];
    }
  }
}
