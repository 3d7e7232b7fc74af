// @ts-check
// The console's only requests: GET calls of the HTTP API, whose types follow openapi.json.

/**
 * @typedef {{id: number, rack: string, address: string, alive: boolean, mode: string,
 *   recordsPerSecond: number, release: string, httpPort?: number}} Broker
 * @typedef {{broker: number, mainCause: "pause" | "cpu" | "disk" | "network", pauseMillis: number,
 *   cpuMillis: number, diskMillis: number, networkMillis: number, slowPeers: number[]}} Delays
 * @typedef {{brokerCount: number, aliveBrokerCount: number, brokers: Broker[],
 *   delays: Delays[], featureVersion: string}} Cluster
 * @typedef {{sampledRecordCount: number, keys: {recordPercent: number, leader: number | null,
 *   key: string | null, keyBase64: string | null}[]}} HotKeys
 * @typedef {{topic: string, name: string, workerCount: number, state: string, lagSeconds: number,
 *   lagExact: boolean, expiresInSeconds: number | null, stuckWorker: string | null}} Group
 * @typedef {{firstRow: number, endRow: number, firstColumn: number, endColumn: number,
 *   leader: number}} Run
 * @typedef {{row: number, firstColumn: number, endColumn: number}} Boundary
 * @typedef {{kind: string, firstRow: number, endRow: number, column: number}} Seal
 * @typedef {{name: string, rangeCount: number, splitCount: number, mergeCount: number,
 *   handoffCount: number, recoveryCount: number, interval: string, startMillis: number,
 *   columnMillis: number, rowCount: number, columnCount: number, firstKnownColumn: number,
 *   recordsPerSecond: number[], rangeCounts: number[], runs: Run[], boundaries: Boundary[],
 *   seals: Seal[], creationColumn: number, ratesPending?: boolean}} KeySpace
 * @typedef {{subject: string, shard: number, topic: string | null, missingBrokers: number[],
 *   commandsIfLost: string[], error: string | null}} Finding
 * @typedef {{health: string, unavailable: Finding[], underReplicated: Finding[],
 *   lowResources: Finding[], degraded: Finding[], unacknowledgedLoss?: string,
 *   restorePointAgeSeconds?: number, repairRemainingSeconds?: number,
 *   loadWarnings: {warning: string}[], recentMoves: {ageSeconds: number, move: string}[]}} Health
 */

const TOKEN_STORAGE_KEY = "rangelog-token";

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

export function hasToken() {
  return Boolean(sessionStorage.getItem(TOKEN_STORAGE_KEY));
}

/** @param {string} token empty to sign out */
export function saveToken(token) {
  sessionStorage.setItem(TOKEN_STORAGE_KEY, token);
}

/**
 * @template T
 * @param {string} path
 * @param {AbortSignal} signal
 * @returns {Promise<T>}
 */
async function fetchJson(path, signal) {
  const token = sessionStorage.getItem(TOKEN_STORAGE_KEY);
  const response = await fetch(`v1/${path}`, {
    headers: token ? { Authorization: `Bearer ${token}` } : {},
    signal,
  });
  if (response.ok) {
    return response.json();
  }
  const body = await response.json().catch(() => null);
  throw typeof body?.code === "string" && typeof body.message === "string"
    ? new ApiError(body.code, body.message)
    : new ApiError(`HTTP ${response.status}`, "a proxy answered in place of the broker");
}

/** @type {(signal: AbortSignal) => Promise<Cluster>} */
export function fetchCluster(signal) {
  return fetchJson("cluster", signal);
}

/** @type {(signal: AbortSignal) => Promise<Health>} */
export function fetchHealth(signal) {
  return fetchJson("health", signal);
}

/** @type {(signal: AbortSignal) => Promise<{topics: string[]}>} */
export function fetchTopics(signal) {
  return fetchJson("topics", signal);
}

/** @type {(topic: string, signal: AbortSignal) => Promise<HotKeys>} */
export function fetchHotKeys(topic, signal) {
  return fetchJson(`topics/${encodeURIComponent(topic)}/hot-keys`, signal);
}

/**
 * @param {string} topic empty for all topics
 * @param {AbortSignal} signal
 * @returns {Promise<{groups: Group[]}>}
 */
export function fetchGroups(topic, signal) {
  return fetchJson(topic ? `topics/${encodeURIComponent(topic)}/groups` : "groups", signal);
}

/**
 * @param {string} topic
 * @param {{window: string, depth: string, index: string}} view
 * @param {AbortSignal} signal
 * @returns {Promise<KeySpace>}
 */
export function fetchKeySpace(topic, view, signal) {
  return fetchJson(
    `topics/${encodeURIComponent(topic)}/key-space?${new URLSearchParams(view)}`,
    signal,
  );
}
