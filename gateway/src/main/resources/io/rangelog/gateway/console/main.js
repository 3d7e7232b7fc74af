// @ts-check
// Polls the API and handles input. The URL's fragment holds the view, so a link shows the same one.

/** @import {Group, KeySpace} from "./api.js" */
import {
  ApiError,
  fetchCluster,
  fetchGroups,
  fetchHealth,
  fetchHotKeys,
  fetchKeySpace,
  fetchTopics,
  hasToken,
  saveToken,
} from "./api.js";
import { KeySpaceChart } from "./chart.js";
import { formatCount } from "./format.js";
import {
  createConsoleLinks,
  createCounters,
  createFindings,
  createGroupRows,
  createHotKeys,
  createPlacementItems,
  createRacks,
  formatHealth,
} from "./panels.js";
import { addRequestTimeout, formatError, startPolling } from "./polling.js";

const ZOOM_BITS = 3;
const MAX_DEPTH = 30;
const UNKNOWN_CONSOLES_NOTE =
  "This page does not know the other brokers' URLs. A cluster of 'rangelog cluster up' lists them in its file http-urls.";

const canvas = getElement("chart", HTMLCanvasElement);
const tooltip = getElement("tooltip", HTMLElement);
const topicSelect = getElement("topic", HTMLSelectElement);
const windowSelect = getElement("window", HTMLSelectElement);
const zoomOutButton = getElement("zoom-out", HTMLButtonElement);
const allTopicsCheckbox = getElement("all-topics", HTMLInputElement);
const groupSearch = getElement("group-search", HTMLInputElement);
const signOutButton = getElement("sign-out", HTMLButtonElement);
const tokenForm = getElement("token-form", HTMLFormElement);

/** @type {KeySpace | null} */
let keySpace = null;
/** @type {Group[]} */
let groups = [];
let defaultTopic = "";
let hotKeysController = new AbortController();

/**
 * @template {HTMLElement} T
 * @param {string} id
 * @param {new () => T} type
 */
function getElement(id, type) {
  const element = document.getElementById(id);
  if (!(element instanceof type)) {
    throw new Error(`element #${id} is not a ${type.name}`);
  }
  return element;
}

function getView() {
  const parameters = new URLSearchParams(location.hash.slice(1));
  return {
    topic: parameters.get("topic") ?? "",
    window: parameters.get("window") ?? "1m",
    depth: parameters.get("depth") ?? "0",
    index: parameters.get("index") ?? "0",
  };
}

/** @param {Partial<ReturnType<typeof getView>>} changes */
function changeView(changes) {
  location.replace(`#${new URLSearchParams({ ...getView(), ...changes })}`);
}

/** @param {number} keyFraction a point of the visible keys, from 0 to 1 */
function zoomIn(keyFraction) {
  const { depth, index } = getView();
  if (Number(depth) < MAX_DEPTH) {
    changeView({
      depth: String(Number(depth) + ZOOM_BITS),
      index: String(Math.floor((Number(index) + keyFraction) * 2 ** ZOOM_BITS)),
    });
  }
}

function zoomOut() {
  const { depth, index } = getView();
  changeView({
    depth: String(Math.max(0, Number(depth) - ZOOM_BITS)),
    index: String(Math.floor(Number(index) / 2 ** ZOOM_BITS)),
  });
}

/** @param {AbortSignal} signal */
async function updateCluster(signal) {
  const cluster = await fetchCluster(signal).catch((error) => {
    if (error instanceof ApiError && error.code === "UNAUTHENTICATED") {
      tokenForm.hidden = false;
    }
    throw error;
  });
  getElement("cluster-summary", HTMLElement).textContent =
    `${cluster.aliveBrokerCount} of ${cluster.brokerCount} brokers up`;
  getElement("racks", HTMLElement).replaceChildren(...createRacks(cluster));
  const links = createConsoleLinks(cluster, location.href);
  getElement("other-consoles", HTMLElement).replaceChildren(
    ...(links.length > 0 || cluster.brokerCount < 2 ? links : [UNKNOWN_CONSOLES_NOTE]),
  );
}

/** @param {AbortSignal} signal */
async function updateHealth(signal) {
  const health = await fetchHealth(signal);
  const state = getElement("health", HTMLElement);
  state.textContent = formatHealth(health);
  state.className = health.health === "ok" && !health.unacknowledgedLoss ? "" : "error";
  getElement("findings", HTMLElement).replaceChildren(...createFindings(health));
  getElement("placement", HTMLElement).replaceChildren(...createPlacementItems(health));
}

/** @param {AbortSignal} signal */
async function updateGroups(signal) {
  const topic = allTopicsCheckbox.checked ? "" : getView().topic;
  const hasScope = Boolean(topic) || allTopicsCheckbox.checked;
  groups = hasScope ? (await fetchGroups(topic, signal)).groups : [];
  const note = getElement("no-groups", HTMLElement);
  note.hidden = !hasScope || groups.length > 0;
  getElement("group-scope", HTMLElement).textContent = topic
    ? `The topic ${topic} has no group.`
    : "No topic whose groups this page may list has a group.";
  getElement("group-table", HTMLElement).hidden = groups.length === 0;
  showMatchingGroups();
}

function showMatchingGroups() {
  const text = groupSearch.value.trim().toLowerCase();
  const matches = groups.filter(({ topic, name }) =>
    `${topic} / ${name}`.toLowerCase().includes(text),
  );
  getElement("group-count", HTMLElement).textContent = text
    ? `${formatCount(matches.length)} of ${formatCount(groups.length)}`
    : "";
  getElement("groups", HTMLElement).replaceChildren(
    ...createGroupRows(matches, allTopicsCheckbox.checked),
  );
}

/** @param {AbortSignal} signal */
async function updateTopics(signal) {
  const { topics } = await fetchTopics(signal);
  getElement("no-topics", HTMLElement).hidden = topics.length > 0;
  // Replacing the options would close an open list.
  if (topics.join() !== [...topicSelect.options].map((option) => option.value).join()) {
    topicSelect.replaceChildren(...topics.map((topic) => new Option(topic, topic)));
    topicSelect.value = getView().topic;
  }
  // A topic that the user chose stays, so that the page reports its absence.
  const { topic } = getView();
  if (topic ? topic === defaultTopic && !topics.includes(topic) : topics.length > 0) {
    defaultTopic = topics[0] ?? "";
    changeView({ topic: defaultTopic, depth: "0", index: "0" });
  }
}

/** @param {AbortSignal} signal */
async function updateKeySpace(signal) {
  const { topic, ...view } = getView();
  if (!topic) {
    return;
  }
  keySpace = await fetchKeySpace(topic, view, signal);
  const isZoomed = view.depth !== "0";
  const scope = isZoomed ? `1/${formatCount(2 ** Number(view.depth))} of the keys` : "All keys";
  const hasHiddenRanges = (keySpace.rangeCounts.at(-1) ?? 0) > keySpace.rowCount;
  getElement("view", HTMLElement).textContent =
    `${scope}. Click to zoom in${hasHiddenRanges ? " and see single ranges" : ""}.`;
  zoomOutButton.disabled = !isZoomed;
  getElement("counters", HTMLElement).replaceChildren(...createCounters(keySpace, isZoomed));
  getElement("figure", HTMLElement).hidden = false;
  createChart()?.drawChart();
}

/** @param {string} status */
function resetHotKeys(status) {
  hotKeysController.abort();
  hotKeysController = new AbortController();
  getElement("hot-keys-status", HTMLElement).textContent = status;
  getElement("hot-keys", HTMLElement).replaceChildren();
}

/** A sample reads the topic's new records, so it is taken only on request. */
async function showHotKeys() {
  resetHotKeys("Sampling new records…");
  const { signal } = hotKeysController;
  try {
    const hotKeys = await fetchHotKeys(getView().topic, addRequestTimeout(signal));
    const time = new Date().toLocaleTimeString("sv");
    resetHotKeys(`${formatCount(hotKeys.sampledRecordCount)} records were sampled at ${time}.`);
    getElement("hot-keys", HTMLElement).replaceChildren(...createHotKeys(hotKeys));
  } catch (error) {
    if (!signal.aborted) {
      resetHotKeys(formatError(error));
    }
  }
}

function createChart() {
  return keySpace && new KeySpaceChart(canvas, keySpace);
}

/** @param {MouseEvent} event */
function showTooltip(event) {
  const cell = createChart()?.findCell(event.offsetX, event.offsetY);
  tooltip.hidden = !cell;
  tooltip.textContent = cell?.description ?? "";
  tooltip.style.left = `${Math.min(event.offsetX + 14, canvas.clientWidth - tooltip.offsetWidth)}px`;
  tooltip.style.top = `${event.offsetY + 14}px`;
  canvas.style.cursor = cell ? "zoom-in" : "";
}

function showView() {
  const view = getView();
  topicSelect.value = view.topic;
  windowSelect.value = view.window;
  // The picture of another topic must not stay under the new name.
  if (keySpace?.name !== view.topic) {
    keySpace = null;
    resetHotKeys("");
    refreshTopics();
    getElement("figure", HTMLElement).hidden = true;
    getElement("counters", HTMLElement).replaceChildren();
    getElement("group-table", HTMLElement).hidden = true;
    getElement("no-groups", HTMLElement).hidden = true;
    refreshGroups();
  }
  refreshKeySpace();
}

const refreshKeySpace = startPolling(
  getElement("key-space-error", HTMLElement),
  1000,
  updateKeySpace,
);
const refreshTopics = startPolling(getElement("topics-error", HTMLElement), 2000, updateTopics);
// A list of all groups costs one request per topic and shard, so it may back off for a minute.
const refreshGroups = startPolling(
  getElement("groups-error", HTMLElement),
  2000,
  updateGroups,
  60_000,
);
// The broker answers this request by itself, also without a quorum.
startPolling(
  getElement("cluster-error", HTMLElement),
  1000,
  updateCluster,
  1000,
  "The broker of this page does not answer",
);
// A health report is slow while it waits for a failed broker, which must not postpone the next one.
startPolling(getElement("health-error", HTMLElement), 2000, updateHealth, 2000);
signOutButton.hidden = !hasToken();
showView();

addEventListener("hashchange", showView);
addEventListener("resize", () => createChart()?.drawChart());
topicSelect.addEventListener("change", () =>
  changeView({ topic: topicSelect.value, depth: "0", index: "0" }),
);
windowSelect.addEventListener("change", () => changeView({ window: windowSelect.value }));
zoomOutButton.addEventListener("click", zoomOut);
getElement("find-hot-keys", HTMLButtonElement).addEventListener("click", showHotKeys);
canvas.addEventListener("mousemove", showTooltip);
canvas.addEventListener("mouseleave", () => {
  tooltip.hidden = true;
});
canvas.addEventListener("click", (event) => {
  const cell = createChart()?.findCell(event.offsetX, event.offsetY);
  if (cell) {
    zoomIn(cell.keyFraction);
  }
});
canvas.addEventListener("keydown", (event) => {
  if (/^[1-8]$/.test(event.key)) {
    zoomIn((Number(event.key) - 1) / 8);
  }
});
allTopicsCheckbox.addEventListener("change", refreshGroups);
groupSearch.addEventListener("input", showMatchingGroups);
signOutButton.addEventListener("click", () => {
  saveToken("");
  location.reload();
});
tokenForm.addEventListener("submit", (event) => {
  event.preventDefault();
  saveToken(getElement("token", HTMLInputElement).value.trim());
  tokenForm.reset();
  location.reload();
});
