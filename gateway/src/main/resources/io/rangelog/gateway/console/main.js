// @ts-check
// Polls the API and handles input. The URL's fragment holds the view, so a link shows the same one.

/** @import {KeySpace} from "./api.js" */
import {
  ApiError,
  fetchCluster,
  fetchGroups,
  fetchKeySpace,
  fetchTopics,
  saveToken,
} from "./api.js";
import { KeySpaceChart } from "./chart.js";
import { formatCount } from "./format.js";
import { createCounters, createGroupRows, createRacks } from "./panels.js";

/** A slow report is requested less often, so a console takes at most a tenth of a coordinator's time. */
const DELAY_PER_RESPONSE_TIME = 10;
const MAX_DELAY_MILLIS = 10_000;
const ZOOM_BITS = 3;
const MAX_DEPTH = 30;

const canvas = getElement("chart", HTMLCanvasElement);
const tooltip = getElement("tooltip", HTMLElement);
const topicSelect = getElement("topic", HTMLSelectElement);
const windowSelect = getElement("window", HTMLSelectElement);
const zoomOutButton = getElement("zoom-out", HTMLButtonElement);
const tokenForm = getElement("token-form", HTMLFormElement);

/** @type {KeySpace | null} */
let keySpace = null;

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

/**
 * Calls `update` again and again while the page is visible, and shows its failure in an element.
 * Returns a function that skips the current delay.
 * @param {string} errorElementId
 * @param {number} minDelayMillis
 * @param {() => Promise<void>} update
 */
function startPolling(errorElementId, minDelayMillis, update) {
  const errorElement = getElement(errorElementId, HTMLElement);
  /** @type {PromiseWithResolvers<void>} */
  let wakeUp = Promise.withResolvers();
  async function pollForever() {
    for (;;) {
      wakeUp = Promise.withResolvers();
      const startMillis = performance.now();
      try {
        if (!document.hidden) {
          await update();
          errorElement.textContent = "";
        }
      } catch (error) {
        errorElement.textContent =
          error instanceof ApiError ? error.message : `The broker does not answer (${error}).`;
        if (error instanceof ApiError && error.code === "UNAUTHENTICATED") {
          tokenForm.hidden = false;
        }
      }
      const delayMillis = Math.min(
        MAX_DELAY_MILLIS,
        DELAY_PER_RESPONSE_TIME * (performance.now() - startMillis),
      );
      setTimeout(wakeUp.resolve, Math.max(minDelayMillis, delayMillis));
      await wakeUp.promise;
    }
  }
  void pollForever();
  return () => wakeUp.resolve();
}

async function updateCluster() {
  const cluster = await fetchCluster();
  getElement("cluster-summary", HTMLElement).textContent =
    `${cluster.aliveBrokerCount} of ${cluster.brokerCount} brokers up`;
  getElement("racks", HTMLElement).replaceChildren(...createRacks(cluster));
}

async function updateGroups() {
  const { topic } = getView();
  const { groups } = topic ? await fetchGroups(topic) : { groups: [] };
  getElement("no-groups", HTMLElement).hidden = groups.length > 0 || !topic;
  getElement("group-table", HTMLElement).hidden = groups.length === 0;
  getElement("groups", HTMLElement).replaceChildren(...createGroupRows(groups));
}

async function updateTopics() {
  const { topics } = await fetchTopics();
  getElement("no-topics", HTMLElement).hidden = topics.length > 0;
  // Replacing the options would close an open list.
  if (topics.join() !== [...topicSelect.options].map((option) => option.value).join()) {
    topicSelect.replaceChildren(...topics.map((topic) => new Option(topic, topic)));
    topicSelect.value = getView().topic;
  }
  if (!getView().topic && topics[0]) {
    changeView({ topic: topics[0] });
  }
}

async function updateKeySpace() {
  const { topic, ...view } = getView();
  if (!topic) {
    return;
  }
  keySpace = await fetchKeySpace(topic, view);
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
    getElement("figure", HTMLElement).hidden = true;
    getElement("counters", HTMLElement).replaceChildren();
    getElement("group-table", HTMLElement).hidden = true;
    refreshGroups();
  }
  refreshKeySpace();
}

const refreshKeySpace = startPolling("key-space-error", 1000, updateKeySpace);

startPolling("cluster-error", 1000, updateCluster);
startPolling("topics-error", 2000, updateTopics);
const refreshGroups = startPolling("groups-error", 2000, updateGroups);
showView();

addEventListener("hashchange", showView);
addEventListener("resize", () => createChart()?.drawChart());
topicSelect.addEventListener("change", () =>
  changeView({ topic: topicSelect.value, depth: "0", index: "0" }),
);
windowSelect.addEventListener("change", () => changeView({ window: windowSelect.value }));
zoomOutButton.addEventListener("click", zoomOut);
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
tokenForm.addEventListener("submit", (event) => {
  event.preventDefault();
  saveToken(getElement("token", HTMLInputElement).value.trim());
  tokenForm.reset();
  location.reload();
});
