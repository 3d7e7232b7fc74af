// @ts-check
// Text and colors that the chart and the panels share.

const GOLDEN_RATIO = 1.618;

/** In degrees, from yellow to violet. Red and orange are reserved for failures. */
const HUES = { first: 95, width: 205 };
const UNITS = [
  { suffix: "d", seconds: 86_400 },
  { suffix: "h", seconds: 3600 },
  { suffix: "min", seconds: 60 },
];

/** @param {number} value */
export function formatCount(value) {
  return Math.round(value).toLocaleString("en-US");
}

/** @param {number} seconds */
export function formatSeconds(seconds) {
  const unit = UNITS.find((candidate) => seconds >= 2 * candidate.seconds);
  return unit ? `${(seconds / unit.seconds).toFixed(1)} ${unit.suffix}` : `${seconds.toFixed(1)} s`;
}

/** @param {number} brokerId -1 for an unknown broker */
export function getBrokerColor(brokerId) {
  return brokerId < 0
    ? "#e5e7eb"
    : `oklch(0.89 0.065 ${HUES.first + HUES.width * ((0.75 + brokerId * GOLDEN_RATIO) % 1)})`;
}
