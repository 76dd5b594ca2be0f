// The dashboard's time series. Directory nodes keep none, so they start when the page opens.

/**
 * @typedef {{id: string, state: string, started_at?: string, capacity_bps: number, reserved_bps: number, viewer_count: number,
 *   replica_count: number, held_stream_count: number, unrepaired_count: number, refusal_total: number, gap_total: number,
 *   failover_total: number, lag_seconds_total: number, delivery_total: number, warnings?: string[]}} ServerStatus
 * @typedef {{id: string, state: string, lookup_total: number, spill_total: number, refusal_total: number, warnings?: string[]}} DirectoryStatus
 * @typedef {{id: string, state: string, broadcast_count: number, warnings?: string[]}} IngressStatus
 * @typedef {{to_region: string, sent_bps: Record<string, number>, capacity_bps: number}} LinkStatus
 * @typedef {{name: string, servers: ServerStatus[], directories: DirectoryStatus[], ingresses?: IngressStatus[], links?: LinkStatus[],
 *   loss?: {displaced_bps: number, spare_bps: number, covered: boolean}}} RegionStatus
 * @typedef {{stream: string, viewer_count: number, replica_count: number, live?: boolean}} StreamAudience
 * @typedef {{name: string, overdue?: boolean, last_drop_age_seconds?: number, last_rejection?: {age_seconds: number}}} StreamCondition
 * @typedef {{time: string, regions: RegionStatus[], top_streams: StreamAudience[], live_stream_count: number,
 *   troubled_streams: StreamCondition[] | null, unconfirmed?: boolean}} ClusterStatus
 * @typedef {{owner: string, backup: string, replicas: {server: string, viewer_count: number}[]}} StreamStatus
 * @typedef {{time: number, viewerCount: number, load: number, lookupRate: number, spillRate: number, refusalRate: number,
 *   lagSeconds: number, failoverCount: number, streams: Map<string, StreamAudience>}} Sample
 */

export const HISTORY_MILLISECONDS = 5 * 60 * 1000;
/** The mean lag covers several segment durations, because deliveries come in bursts. */
export const LAG_MILLISECONDS = 8000;

/**
 * @template T
 * @param {T[]} items
 * @param {(item: T) => number} getValue
 */
export function sumValues(items, getValue) {
  return items.reduce((sum, item) => sum + getValue(item), 0);
}

/** @param {{state: string}} node */
export function isAnswering(node) {
  return node.state !== "silent" && node.state !== "down";
}

/** @param {ServerStatus} server */
export const admitsViewers = (server) => server.state === "serving" || server.state === "disk-fault";

/**
 * Returns the reserved share of the capacity of the servers that admit viewers.
 * @param {ServerStatus[]} servers
 */
export function computeLoad(servers) {
  const serving = servers.filter(admitsViewers);
  return sumValues(serving, (server) => server.reserved_bps) / (sumValues(serving, (server) => server.capacity_bps) || 1);
}

export class ClusterHistory {
  /** @type {Sample[]} Ascending by time. */
  samples = [];
  /** @type {Map<string, {value: number, startedAt?: string}>} The last value of each counter of each node. */
  #counters = new Map();
  /** @type {{time: number, seconds: number, count: number}[]} */
  #lags = [];

  /** @param {ClusterStatus} status */
  addStatus(status) {
    const time = Date.parse(status.time);
    const previous = this.samples.at(-1);
    if (time === previous?.time) {
      return; // The directory node has answered from its cache.
    }
    const seconds = previous ? (time - previous.time) / 1000 : Infinity;
    const servers = status.regions.flatMap((region) => region.servers);
    const directories = status.regions.flatMap((region) => region.directories);
    this.#lags = this.#lags.filter((lag) => time - lag.time < LAG_MILLISECONDS);
    this.#lags.push({ time, seconds: this.#sumIncreases(servers, "lag_seconds_total"), count: this.#sumIncreases(servers, "delivery_total") });
    this.samples = this.samples.filter((sample) => sample.time < time && time - sample.time <= HISTORY_MILLISECONDS);
    this.samples.push({
      time,
      viewerCount: sumValues(servers, (server) => server.viewer_count),
      load: computeLoad(servers),
      lookupRate: this.#sumIncreases(directories, "lookup_total") / seconds,
      spillRate: this.#sumIncreases(directories, "spill_total") / seconds,
      refusalRate: this.#sumIncreases([...servers, ...directories], "refusal_total") / seconds,
      lagSeconds: sumValues(this.#lags, (lag) => lag.seconds) / (sumValues(this.#lags, (lag) => lag.count) || 1),
      failoverCount: (previous?.failoverCount ?? 0) + this.#sumIncreases(servers, "failover_total", 0),
      streams: new Map(status.top_streams.map((audience) => [audience.stream, audience])),
    });
  }

  /**
   * Adds stream to the newest sample, unless it is a top stream.
   * @param {string} stream
   * @param {StreamStatus} placement
   */
  addStream(stream, { owner, backup, replicas }) {
    const streams = this.samples[this.samples.length - 1].streams;
    const servers = new Set([owner, backup, ...replicas.map((replica) => replica.server)].filter(Boolean));
    streams.set(stream, streams.get(stream) ?? { stream, viewer_count: sumValues(replicas, (replica) => replica.viewer_count), replica_count: servers.size });
  }

  /**
   * Returns the growth of a counter since each node's last answer. A lower value or another start time means a restart.
   * @template {{id: string, state: string, started_at?: string}} Node
   * @param {Node[]} nodes
   * @param {keyof Node & string} counter
   * @param {number} [initialValue] The value before a node's first answer. By default that answer shows no growth.
   */
  #sumIncreases(nodes, counter, initialValue) {
    return sumValues(nodes.filter(isAnswering), (node) => {
      const key = `${node.id} ${counter}`;
      const value = Number(node[counter]);
      const previous = this.#counters.get(key) ?? { value: initialValue ?? value, startedAt: node.started_at };
      this.#counters.set(key, { value, startedAt: node.started_at });
      return value < previous.value || node.started_at !== previous.startedAt ? value : value - previous.value;
    });
  }
}
