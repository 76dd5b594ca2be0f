// Derives the conditions that an operator should correct from a cluster's status.

import { admitsViewers, isAnswering } from "./dashboard-history.js";

/** @import {ClusterStatus} from "./dashboard-history.js" */

const MAX_NAME_COUNT = 5;
/** The status lists a failed upload for five minutes. A lasting cause repeats it within the longest segment or backoff. */
const MAX_FAILURE_AGE_SECONDS = 15;

/**
 * Returns each distinct warning once, with the first names to which it applies.
 * @param {ClusterStatus} status
 */
export function listWarnings(status) {
  /** @type {Map<string, string[]>} */
  const namesByWarning = new Map();
  /** @type {(name: string, warning: string) => unknown} */
  const addWarning = (name, warning) => namesByWarning.get(warning)?.push(name) ?? namesByWarning.set(warning, [name]);
  for (const { name, servers, directories, ingresses = [] } of status.regions) {
    if (!directories.some(isAnswering)) {
      addWarning(name, "no directory node answers, so the stream counts omit the region");
    }
    if (!servers.some(admitsViewers)) {
      addWarning(name, "no server admits viewers");
    }
    for (const node of [...directories, ...servers, ...ingresses]) {
      if (node.state !== "serving") {
        addWarning(node.id, node.state);
      }
      node.warnings?.forEach((warning) => addWarning(node.id, warning));
    }
  }
  if (status.unconfirmed) {
    addWarning("etcd", "has not confirmed which streams are live, so this is the last known state");
  }
  for (const stream of status.troubled_streams ?? []) {
    if (Math.min(stream.last_drop_age_seconds ?? Infinity, stream.last_rejection?.age_seconds ?? Infinity) < MAX_FAILURE_AGE_SECONDS) {
      addWarning(stream.name, "uploads were dropped or rejected");
    }
    if (stream.overdue) {
      addWarning(stream.name, "the next segment is late");
    }
  }
  return [...namesByWarning].map(([warning, names]) =>
    `${names.slice(0, MAX_NAME_COUNT).join(", ")}${names.length > MAX_NAME_COUNT ? ` and ${names.length - MAX_NAME_COUNT} more` : ""}: ${warning}`);
}
