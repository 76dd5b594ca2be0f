// Builds the dashboard's elements. Names from the cluster only ever become text nodes.

import { computeLoad, isAnswering, LAG_MILLISECONDS, sumValues } from "./dashboard-history.js";

/** @import {Sample, RegionStatus, ServerStatus, StreamStatus} from "./dashboard-history.js" */
/** @typedef {{className: string, getValue: (sample: Sample) => number}} Series */

const COUNT_FORMAT = new Intl.NumberFormat("en", { maximumFractionDigits: 0 });
const MIN_CHART_MILLISECONDS = 30 * 1000;
/** Without a filter, the other servers of a region show only their load bars. */
const MAX_LABELLED_SERVERS = 12;
const TRAFFIC_CLASSES = ["save", "copy", "repair", "forward", "control"];
const RATE_FORMAT = new Intl.NumberFormat("en", { maximumFractionDigits: 1 });

/** @param {number} value */
const formatCount = (value) => COUNT_FORMAT.format(value);
/** @param {number} share */
const formatShare = (share) => `${(100 * share).toFixed(share < 0.1 ? 1 : 0)}%`;

/** @param {number} rateBps */
const formatMegabits = (rateBps) => RATE_FORMAT.format(rateBps / 1e6);

/**
 * @param {number} count
 * @param {string} plural
 */
const formatQuantity = (count, plural) => `${formatCount(count)} ${count === 1 ? plural.slice(0, -1) : plural}`;

/**
 * @template {keyof HTMLElementTagNameMap} Tag
 * @param {Tag} tag
 * @param {string} className
 * @param {(Node | string)[]} children
 */
function createElement(tag, className, ...children) {
  const element = document.createElement(tag);
  element.className = className;
  element.append(...children);
  return element;
}

/** @param {Sample[]} samples */
function getChartSpan(samples) {
  return Math.max(samples[samples.length - 1].time - samples[0].time, MIN_CHART_MILLISECONDS);
}

/**
 * Draws each series from 0 to its own maximum, with the newest sample at the right edge.
 * @param {Sample[]} samples
 * @param {Series[]} seriesList
 */
function createChart(samples, ...seriesList) {
  const namespace = "http://www.w3.org/2000/svg";
  const chart = document.createElementNS(namespace, "svg");
  chart.setAttribute("class", "chart");
  chart.setAttribute("viewBox", "0 -4 100 108");
  chart.setAttribute("preserveAspectRatio", "none");
  const span = getChartSpan(samples);
  const endTime = samples[samples.length - 1].time;
  for (const { className, getValue } of seriesList) {
    const maximum = Math.max(...samples.map(getValue)) || 1;
    const line = document.createElementNS(namespace, "polyline");
    line.setAttribute("class", className);
    line.setAttribute("points", samples.map((sample) => `${100 - (100 * (endTime - sample.time)) / span},${100 - (100 * getValue(sample)) / maximum}`).join(" "));
    chart.append(line);
  }
  return chart;
}

/** @param {Sample[]} samples */
export function createTotals(samples) {
  /** @type {[string, string, Series["getValue"], (value: number) => string][]} */
  const totals = [
    ["Viewers", "viewers", (sample) => sample.viewerCount, formatCount],
    ["Load", "viewers", (sample) => sample.load, formatShare],
    ["Lookups/s", "viewers", (sample) => sample.lookupRate, formatCount],
    ["Spills/s", "replicas", (sample) => sample.spillRate, formatCount],
    ["Refusals/s", "problem", (sample) => sample.refusalRate, formatCount],
    [`Lag, last ${LAG_MILLISECONDS / 1000} s`, "viewers", (sample) => sample.lagSeconds, (seconds) => seconds ? `${formatCount(1000 * seconds)} ms` : "-"],
    ["Failovers", "problem", (sample) => sample.failoverCount, formatCount],
  ];
  return totals.map(([label, className, getValue, formatValue]) => createElement("div", "panel",
    createElement("p", "detail", label),
    createElement("p", "value", formatValue(getValue(samples[samples.length - 1]))),
    createChart(samples, { className, getValue })));
}

/**
 * @param {string} stream
 * @returns {Series[]}
 */
function listStreamSeries(stream) {
  return [
    { className: "viewers", getValue: (sample) => sample.streams.get(stream)?.viewer_count ?? 0 },
    { className: "replicas", getValue: (sample) => sample.streams.get(stream)?.replica_count ?? 0 },
  ];
}

/**
 * @param {Sample[]} samples
 * @param {string} selectedStream
 */
export function createStreamRows(samples, selectedStream) {
  return [...samples[samples.length - 1].streams.values()].map((audience) => {
    const row = createElement("tr", audience.stream === selectedStream ? "selected" : "",
      createElement("td", "", createElement("button", "", audience.stream), audience.live === false ? " (not live)" : ""),
      createElement("td", "viewers", formatCount(audience.viewer_count)),
      createElement("td", "replicas", formatCount(audience.replica_count)),
      createElement("td", "", createChart(samples, ...listStreamSeries(audience.stream))));
    row.dataset.stream = audience.stream;
    return row;
  });
}

/**
 * @param {Sample[]} samples
 * @param {string} stream
 */
export function createStreamChart(samples, stream) {
  const seriesList = listStreamSeries(stream);
  const peaks = seriesList.map(({ className, getValue }) =>
    createElement("span", className, `peak ${formatQuantity(Math.max(...samples.map(getValue)), className)}`));
  return [
    createElement("p", "axis", ...peaks),
    createChart(samples, ...seriesList),
    createElement("p", "axis detail", createElement("span", "", `${formatCount(getChartSpan(samples) / 1000)} s ago`), createElement("span", "", "now")),
  ];
}

/**
 * @param {ServerStatus} server
 * @param {StreamStatus | undefined} placement
 */
function describeServer(server, placement) {
  const replicas = placement?.replicas.filter((candidate) => candidate.server === server.id) ?? []; // One for each rendition.
  const role = (server.id === placement?.owner && "owner") || (server.id === placement?.backup && "backup") || (replicas.length > 0 && "replica") || "";
  const rank = [role === "owner" || role === "backup", server.state !== "serving", role === "replica", true].indexOf(true);
  return { server, viewerCount: sumValues(replicas, (replica) => replica.viewer_count), role, rank };
}

/** @param {ReturnType<typeof describeServer>} description */
function createServer({ server, viewerCount, role }) {
  const meter = createElement("meter", "");
  Object.assign(meter, { low: 0.7, high: 0.85, optimum: 0, value: server.reserved_bps / server.capacity_bps });
  const element = createElement("button", `server ${server.state} ${role && "holder"}`,
    createElement("p", "detail", server.id),
    createElement("p", isAnswering(server) ? "" : "problem", server.state === "serving" ? formatQuantity(server.viewer_count, "viewers") : server.state),
    meter,
    createElement("p", "detail replicas", role ? `${role}: ${formatCount(viewerCount)}` : "\u00a0"));
  element.dataset.server = server.id;
  element.title = formatServerCounts(server);
  return element;
}

/** @param {ServerStatus} server */
function formatServerCounts(server) {
  return [
    `${server.id}: ${server.state}`,
    `${formatShare(server.reserved_bps / server.capacity_bps)} of ${formatCount(server.capacity_bps / 1e6)} Mbit/s`,
    `${server.viewer_count} viewers, ${server.replica_count} renditions in memory`,
    `owner or backup of ${server.held_stream_count} streams, ${server.unrepaired_count} segments unrepaired`,
    `${server.refusal_total} refusals, ${server.gap_total} gaps and ${server.failover_total} failovers since its start`,
  ].join("\n");
}

/**
 * Returns one row for each direction of each link, the busiest first.
 * @param {RegionStatus[]} regions
 */
export function createLinkRows(regions) {
  const links = regions.flatMap(({ name, links = [] }) => links.map((link) => ({ name, link, totalBps: sumValues(Object.values(link.sent_bps), (rate) => rate) })));
  return links.sort((first, second) => second.totalBps - first.totalBps).map(({ name, link, totalBps }) => createElement("tr", "",
    createElement("td", "", `${name} to ${link.to_region}`),
    ...TRAFFIC_CLASSES.map((trafficClass) => createElement("td", "", formatMegabits(link.sent_bps[trafficClass] ?? 0))),
    link.capacity_bps === 0
      ? createElement("td", "detail", "no limit")
      : createElement("td", totalBps > link.capacity_bps ? "problem" : "", `${formatShare(totalBps / link.capacity_bps)} of ${formatMegabits(link.capacity_bps)}`)));
}

/** @param {NonNullable<RegionStatus["loss"]>} loss */
function createLossSummary({ displaced_bps: displacedBps, spare_bps: spareBps, covered }) {
  const reason = !covered && displacedBps <= spareBps
    ? "no two independent servers would remain"
    : `it needs ${formatMegabits(displacedBps)} Mbit/s, and the others have ${formatMegabits(spareBps)} spare`;
  return createElement("p", `detail ${covered ? "" : "problem"}`, `The fleet ${covered ? "could" : "could not"} lose this region: ${reason}`);
}

/**
 * @param {RegionStatus} region
 * @param {StreamStatus | undefined} placement
 * @param {string} filter A part of the ID, state or role of the servers to show.
 * @param {string} selectedServer The ID of the server whose counts are shown.
 * @param {boolean} hasOtherRegion
 */
export function createRegion(region, placement, filter, selectedServer, hasOtherRegion) {
  const { servers, directories, ingresses = [] } = region;
  const matches = servers.map((server) => describeServer(server, placement)).filter(({ server, role }) => `${server.id} ${server.state} ${role}`.toLowerCase().includes(filter));
  if (matches.length > MAX_LABELLED_SERVERS) {
    matches.sort((first, second) => first.rank - second.rank);
  }
  const labelled = matches.splice(0, filter ? Infinity : MAX_LABELLED_SERVERS);
  const missing = directories.filter((node) => !isAnswering(node));
  const ingressSummary = `${ingresses.filter(isAnswering).length} of ${ingresses.length} ingresses up, ${formatQuantity(sumValues(ingresses, (node) => node.broadcast_count), "encoders")}`;
  return createElement("div", "panel",
    createElement("div", "axis",
      createElement("h2", "", region.name),
      createElement("p", "", `${formatQuantity(sumValues(servers, (server) => server.viewer_count), "viewers")}, ${formatShare(computeLoad(servers))} load`)),
    createElement("div", "servers", ...labelled.map(createServer)),
    createElement("div", "servers compact", ...matches.map(createServer)),
    ...servers.filter(({ id }) => id === selectedServer).map((server) => createElement("p", "server-counts", formatServerCounts(server))),
    createElement("p", "detail", `${directories.length - missing.length} of ${directories.length} directory nodes up`),
    ...(region.loss && hasOtherRegion ? [createLossSummary(region.loss)] : []),
    ...(ingresses.length > 0 ? [createElement("p", "detail", ingressSummary)] : []),
    ...missing.map((node) => createElement("p", "detail problem", `${node.id} is ${node.state}`)));
}
