// @ts-check
// The console's only requests: GET calls of the HTTP API, whose types follow openapi.json.

/**
 * @typedef {{id: number, rack: string, address: string, alive: boolean, mode: string}} Broker
 * @typedef {{brokerCount: number, aliveBrokerCount: number, brokers: Broker[]}} Cluster
 * @typedef {{name: string, workerCount: number, state: string, lagSeconds: number,
 *   lagExact: boolean, expiresInSeconds: number | null}} Group
 * @typedef {{firstRow: number, endRow: number, firstColumn: number, endColumn: number,
 *   leader: number}} Run
 * @typedef {{row: number, firstColumn: number, endColumn: number}} Boundary
 * @typedef {{kind: string, firstRow: number, endRow: number, column: number}} Seal
 * @typedef {{name: string, rangeCount: number, splitCount: number, mergeCount: number,
 *   handoffCount: number, recoveryCount: number, interval: string, startMillis: number,
 *   columnMillis: number, rowCount: number, columnCount: number, firstKnownColumn: number,
 *   recordsPerSecond: number[], rangeCounts: number[], runs: Run[], boundaries: Boundary[],
 *   seals: Seal[]}} KeySpace
 */

const TOKEN_STORAGE_KEY = "rangelog-token";
const REQUEST_TIMEOUT_MILLIS = 40_000;

export class ApiError extends Error {
  /**
   * @param {string} code
   * @param {string} message
   */
  constructor(code, message) {
    super(`${code}: ${message}`);
    this.code = code;
  }
}

/** @param {string} token */
export function saveToken(token) {
  sessionStorage.setItem(TOKEN_STORAGE_KEY, token);
}

/**
 * @template T
 * @param {string} path
 * @returns {Promise<T>}
 */
async function fetchJson(path) {
  const token = sessionStorage.getItem(TOKEN_STORAGE_KEY);
  const response = await fetch(`v1/${path}`, {
    headers: token ? { Authorization: `Bearer ${token}` } : {},
    signal: AbortSignal.timeout(REQUEST_TIMEOUT_MILLIS),
  });
  const body = await response.json();
  if (!response.ok) {
    throw new ApiError(body.code, body.message);
  }
  return body;
}

/** @returns {Promise<Cluster>} */
export function fetchCluster() {
  return fetchJson("cluster");
}

/** @returns {Promise<{topics: string[]}>} */
export function fetchTopics() {
  return fetchJson("topics");
}

/**
 * @param {string} topic
 * @returns {Promise<{groups: Group[]}>}
 */
export function fetchGroups(topic) {
  return fetchJson(`topics/${encodeURIComponent(topic)}/groups`);
}

/**
 * @param {string} topic
 * @param {{window: string, depth: string, index: string}} view
 * @returns {Promise<KeySpace>}
 */
export function fetchKeySpace(topic, view) {
  return fetchJson(`topics/${encodeURIComponent(topic)}/key-space?${new URLSearchParams(view)}`);
}
