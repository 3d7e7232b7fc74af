// @ts-check
// Draws a key space report: time runs to the right, and key hashes run down.

/** @import {KeySpace, Run} from "./api.js" */
import { formatCount, getBrokerColor } from "./format.js";

/** @typedef {{left: number, top: number, width: number, height: number}} Box */

const MARGIN = { left: 72, top: 92, right: 132, bottom: 30 };
/** A narrower canvas leaves out the labels of the rates, which would take most of its width. */
const MIN_LABELED_WIDTH = 560;
const NARROW_RIGHT_MARGIN = 36;
const COUNT_CHART = { top: 22, height: 58 };
const RATE_CHART_GAP = 12;
const TIME_TICK_SECONDS = [10, 30, 60, 300, 900, 3600, 10_800, 86_400, 172_800];
const MIN_TIME_TICK_PIXELS = 110;
const HASH_TICK_COUNT = 8;
const LABEL_HEIGHT = 16;

/** Later kinds are drawn over earlier ones, so the rarer stay visible. */
const SEAL_KINDS = ["split", "merge", "handoff", "recovery"];

export class KeySpaceChart {
  #canvas;
  #context;
  #data;
  #rightMargin;

  /** @type {Box} */
  #plot;

  /**
   * @param {HTMLCanvasElement} canvas
   * @param {KeySpace} data
   */
  constructor(canvas, data) {
    this.#canvas = canvas;
    this.#context = /** @type {CanvasRenderingContext2D} */ (canvas.getContext("2d"));
    this.#data = data;
    const isNarrow = canvas.clientWidth < MIN_LABELED_WIDTH;
    this.#rightMargin = isNarrow ? NARROW_RIGHT_MARGIN : MARGIN.right;
    this.#plot = {
      left: MARGIN.left,
      top: MARGIN.top,
      width: canvas.clientWidth - MARGIN.left - this.#rightMargin,
      height: canvas.clientHeight - MARGIN.top - MARGIN.bottom,
    };
  }

  drawChart() {
    this.#canvas.width = this.#canvas.clientWidth * devicePixelRatio;
    this.#canvas.height = this.#canvas.clientHeight * devicePixelRatio;
    this.#context.scale(devicePixelRatio, devicePixelRatio);
    this.#context.font = `12px ${getComputedStyle(this.#canvas).fontFamily}`;
    this.#context.textBaseline = "middle";
    this.#drawPlane();
    this.#drawRangeCounts();
    this.#drawRates();
    this.#drawAxes();
  }

  /**
   * Returns the fraction of the visible keys above a point and a description of its cell, or null
   * outside the plane.
   * @param {number} x
   * @param {number} y
   */
  findCell(x, y) {
    const data = this.#data;
    const keyFraction = (y - this.#plot.top) / this.#plot.height;
    const row = Math.floor(keyFraction * data.rowCount);
    const column = Math.floor(((x - this.#plot.left) / this.#plot.width) * data.columnCount);
    if (row < 0 || row >= data.rowCount || column < 0 || column >= data.columnCount) {
      return null;
    }
    const hasRow = (/** @type {{firstRow: number, endRow: number}} */ item) =>
      item.firstRow <= row && row < item.endRow;
    const run = data.runs.findLast(
      (item) => hasRow(item) && item.firstColumn <= column && column < item.endColumn,
    );
    const kinds = data.seals
      .filter((seal) => hasRow(seal) && Math.abs(seal.column - column) <= 2)
      .map((seal) => seal.kind);
    const lines = [
      new Date(data.startMillis + column * data.columnMillis).toLocaleString("sv"),
      `Hashes from ${this.#formatHash(row / data.rowCount)}`,
      run && run.leader >= 0 ? `Leader: broker ${run.leader}` : "Leader: unknown",
    ];
    if (kinds.length > 0) {
      lines.push(`Seals: ${[...new Set(kinds)].join(", ")}`);
    }
    return { keyFraction, description: lines.join("\n") };
  }

  #drawPlane() {
    const context = this.#context;
    const data = this.#data;
    this.#fillCells(getBrokerColor(-1), 0, data.rowCount, 0, data.columnCount);
    for (const run of data.runs) {
      this.#fillCells(
        getBrokerColor(run.leader),
        run.firstRow,
        run.endRow,
        run.firstColumn,
        run.endColumn,
      );
    }
    context.fillStyle = "rgb(27 36 51 / 0.2)";
    for (const boundary of data.boundaries) {
      const x = this.#getX(Math.max(boundary.firstColumn, data.firstKnownColumn));
      context.fillRect(
        x,
        this.#getY(boundary.row),
        Math.max(0, this.#getX(boundary.endColumn) - x),
        1,
      );
    }
    for (const kind of SEAL_KINDS) {
      context.fillStyle = this.#getColor(kind);
      for (const seal of data.seals.filter((candidate) => candidate.kind === kind)) {
        const y = this.#getY(seal.firstRow);
        context.fillRect(this.#getX(seal.column) - 1, y + 1, 2, this.#getY(seal.endRow) - y - 1);
      }
    }
    const getArea = (/** @type {Run} */ run) =>
      (run.endRow - run.firstRow) * (run.endColumn - run.firstColumn);
    const sortedRuns = data.runs.toSorted((left, right) => getArea(left) - getArea(right));
    // The map keeps the last, and so the largest, run of each leader.
    for (const run of new Map(sortedRuns.map((item) => [item.leader, item])).values()) {
      this.#drawLeaderLabel(run);
    }
    if (data.firstKnownColumn > 0) {
      this.#fillCells("rgb(255 255 255 / 0.6)", 0, data.rowCount, 0, data.firstKnownColumn);
    }
  }

  /**
   * Colors alone cannot tell 90 brokers apart.
   * @param {Run} run
   */
  #drawLeaderLabel({ firstRow, endRow, firstColumn, endColumn, leader }) {
    const text = `Broker ${leader}`;
    const width = this.#context.measureText(text).width + 8;
    const x = this.#getX(firstColumn) + 5;
    const y = this.#getY(firstRow) + 3;
    if (leader >= 0 && x + width < this.#getX(endColumn) && y + LABEL_HEIGHT < this.#getY(endRow)) {
      this.#context.fillStyle = "white";
      this.#context.fillRect(x, y, width, LABEL_HEIGHT);
      this.#drawLabel(text, x + 4, y + LABEL_HEIGHT / 2 + 1, "left");
    }
  }

  #drawRangeCounts() {
    const { rangeCounts, firstKnownColumn, creationColumn, columnCount } = this.#data;
    const maxCount = Math.max(...rangeCounts.slice(firstKnownColumn));
    const bottom = COUNT_CHART.top + COUNT_CHART.height;
    const outline = new Path2D();
    for (let column = firstKnownColumn; column < columnCount; column++) {
      const y = bottom - (COUNT_CHART.height * (rangeCounts[column] ?? 0)) / maxCount;
      outline.lineTo(this.#getX(column), y);
      outline.lineTo(this.#getX(column + 1), y);
    }
    this.#context.strokeStyle = this.#getColor("split");
    this.#context.lineWidth = 1.5;
    this.#context.stroke(outline);
    outline.lineTo(this.#getX(columnCount), bottom);
    outline.lineTo(this.#getX(firstKnownColumn), bottom);
    this.#context.fillStyle = "rgb(29 78 216 / 0.09)";
    this.#context.fill(outline);
    const note = firstKnownColumn > creationColumn ? " (earlier seals are no longer kept)" : "";
    this.#drawLabel(`Ranges in view${note}`, this.#plot.left, COUNT_CHART.top - 12, "left");
    this.#drawLabel(formatCount(maxCount), this.#plot.left - 8, COUNT_CHART.top, "right");
    this.#drawLabel("0", this.#plot.left - 8, bottom - 6, "right");
  }

  #drawRates() {
    if (this.#data.ratesPending) {
      return;
    }
    const rates = this.#data.recordsPerSecond;
    const maxRate = Math.max(1, ...rates);
    const left = this.#plot.left + this.#plot.width + RATE_CHART_GAP;
    const width = this.#rightMargin - RATE_CHART_GAP;
    this.#context.fillStyle = "#f3f5f9";
    this.#context.fillRect(left, this.#plot.top, width, this.#plot.height);
    this.#context.fillStyle = "#8493ab";
    for (const [row, rate] of rates.entries()) {
      this.#context.fillRect(
        left,
        this.#getY(row),
        (width * rate) / maxRate,
        this.#getY(row + 1) - this.#getY(row),
      );
    }
    if (this.#rightMargin === NARROW_RIGHT_MARGIN) {
      return;
    }
    const axisY = this.#plot.top + this.#plot.height + 14;
    this.#drawLabel("Estimated records/s,", left, this.#plot.top - 28, "left");
    this.#drawLabel(`per 1/${rates.length} of view`, left, this.#plot.top - 12, "left");
    this.#drawLabel(formatCount(maxRate), left + width, axisY, "right");
  }

  #drawAxes() {
    const { left, top, width, height } = this.#plot;
    for (let tick = 0; tick < HASH_TICK_COUNT; tick++) {
      const fraction = tick / HASH_TICK_COUNT;
      this.#drawLabel(this.#formatHash(fraction), left - 8, top + height * fraction + 6, "right");
    }
    this.#context.save();
    this.#context.rotate(-Math.PI / 2);
    this.#drawLabel("Key hash", -top - height / 2, 8, "center");
    this.#context.restore();
    const { startMillis, columnMillis, columnCount } = this.#data;
    const windowMillis = columnMillis * columnCount;
    const tickSeconds = TIME_TICK_SECONDS.find(
      (seconds) => (seconds * 1000 * width) / windowMillis >= MIN_TIME_TICK_PIXELS,
    );
    const tickMillis = tickSeconds ? tickSeconds * 1000 : windowMillis;
    for (
      let time = Math.ceil(startMillis / tickMillis) * tickMillis;
      time < startMillis + windowMillis;
      time += tickMillis
    ) {
      const x = this.#getX((time - startMillis) / columnMillis);
      const text = new Date(time).toLocaleString("sv");
      this.#drawLabel(
        tickMillis >= 86_400_000 ? text.slice(5, 16) : text.slice(11),
        x,
        top + height + 14,
        "center",
      );
      this.#context.fillRect(x, top + height, 1, 4);
    }
  }

  /**
   * Returns the leading hexadecimal digits of the hash at `fraction` of the visible keys.
   * @param {number} fraction
   */
  #formatHash(fraction) {
    const [first = 0n, last = 0n] = this.#data.interval
      .split("-")
      .map((text) => BigInt(`0x${text}`));
    const rowSize = (last - first + 1n) / BigInt(this.#data.rowCount);
    const digitCount = 17 - rowSize.toString(16).length;
    const hash = first + rowSize * BigInt(Math.round(fraction * this.#data.rowCount));
    return `${hash.toString(16).padStart(16, "0").slice(0, digitCount)}…`;
  }

  /**
   * @param {string} color
   * @param {number} firstRow
   * @param {number} endRow
   * @param {number} firstColumn
   * @param {number} endColumn
   */
  #fillCells(color, firstRow, endRow, firstColumn, endColumn) {
    const x = this.#getX(firstColumn);
    const y = this.#getY(firstRow);
    this.#context.fillStyle = color;
    this.#context.fillRect(x, y, this.#getX(endColumn) - x, this.#getY(endRow) - y);
  }

  /**
   * @param {string} text
   * @param {number} x
   * @param {number} y
   * @param {CanvasTextAlign} alignment
   */
  #drawLabel(text, x, y, alignment) {
    this.#context.fillStyle = this.#getColor("muted");
    this.#context.textAlign = alignment;
    // A deeply zoomed hash is narrowed to the margin.
    this.#context.fillText(text, x, y, alignment === "right" ? MARGIN.left - 24 : undefined);
  }

  /** @param {string} name a custom property of the style sheet */
  #getColor(name) {
    return getComputedStyle(this.#canvas).getPropertyValue(`--${name}`);
  }

  /** @param {number} column */
  #getX(column) {
    return Math.round(this.#plot.left + (this.#plot.width * column) / this.#data.columnCount);
  }

  /** @param {number} row */
  #getY(row) {
    return Math.round(this.#plot.top + (this.#plot.height * row) / this.#data.rowCount);
  }
}
