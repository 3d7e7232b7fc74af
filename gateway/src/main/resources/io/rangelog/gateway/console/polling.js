// @ts-check
// Repeats a request, and marks the figures of its panel as stale while it fails or is late.

import { ApiError } from "./api.js";

/** A slow report is requested less often, so a console takes at most a tenth of a coordinator's time. */
const DELAY_PER_RESPONSE_TIME = 10;
const DEFAULT_MAX_DELAY_MILLIS = 10_000;
const STALE_TIMEOUT_MILLIS = 3000;
const REQUEST_TIMEOUT_MILLIS = 40_000;
const REFUSAL_CODES = ["UNAUTHENTICATED", "PERMISSION_DENIED"];

/** @param {AbortSignal} signal */
export function addRequestTimeout(signal) {
  return AbortSignal.any([signal, AbortSignal.timeout(REQUEST_TIMEOUT_MILLIS)]);
}

/** @param {unknown} error */
export function formatError(error) {
  if (error instanceof DOMException && error.name === "TimeoutError") {
    return `The request had no answer for ${REQUEST_TIMEOUT_MILLIS / 1000} s`;
  }
  return error instanceof ApiError
    ? error.message
    : "The broker of this page does not answer; open the console of another broker";
}

/**
 * Calls `update` repeatedly while the page is visible. The style sheet fades the figures in the
 * panel of `errorElement` while it has text, and hides them while the token is refused. Returns a
 * function that aborts the current request or delay, so that no response for an earlier view is shown.
 * @param {HTMLElement} errorElement
 * @param {number} minDelayMillis
 * @param {(signal: AbortSignal) => Promise<void>} update
 * @param {number} maxDelayMillis bounds the longer delay that follows slow responses
 * @param {string} lateMessage by default it blames nobody, since a request can wait for other brokers
 */
export function startPolling(
  errorElement,
  minDelayMillis,
  update,
  maxDelayMillis = DEFAULT_MAX_DELAY_MILLIS,
  lateMessage = "The request has no answer yet",
) {
  let controller = new AbortController();
  let updateTime = "";
  let nextRequestMillis = Date.now();
  let lastResponseMillis = Infinity;
  /** @param {string} message */
  function showError(message) {
    errorElement.textContent = updateTime ? `${message} (last update at ${updateTime})` : message;
  }
  /** Covers the time for which the page was hidden. */
  function markOldFigures() {
    if (!errorElement.textContent && Date.now() - nextRequestMillis > STALE_TIMEOUT_MILLIS) {
      showError("These figures are not current");
    }
  }
  async function pollOnce() {
    markOldFigures();
    controller.abort();
    controller = new AbortController();
    const { signal } = controller;
    const startMillis = performance.now();
    const staleTimer = setTimeout(() => showError(lateMessage), STALE_TIMEOUT_MILLIS);
    let delayMillis = 0;
    try {
      if (!document.hidden) {
        await update(addRequestTimeout(signal));
        errorElement.textContent = "";
        updateTime = new Date().toLocaleTimeString("sv");
        errorElement.classList.remove("refused");
        // One slow response after fast ones shows a pause of the broker, and no costly report.
        const responseMillis = performance.now() - startMillis;
        delayMillis = Math.min(
          maxDelayMillis,
          DELAY_PER_RESPONSE_TIME * Math.min(responseMillis, lastResponseMillis),
        );
        lastResponseMillis = responseMillis;
        nextRequestMillis = Date.now() + Math.max(minDelayMillis, delayMillis);
        // The style sheet shows the age of figures that a long delay keeps on the page.
        errorElement.dataset.note =
          delayMillis > minDelayMillis + STALE_TIMEOUT_MILLIS ? `As of ${updateTime}` : "";
      }
    } catch (error) {
      if (!signal.aborted) {
        showError(formatError(error));
        if (error instanceof ApiError && REFUSAL_CODES.includes(error.code)) {
          errorElement.classList.add("refused");
        }
      }
    }
    clearTimeout(staleTimer);
    setTimeout(() => signal.aborted || pollOnce(), Math.max(minDelayMillis, delayMillis));
  }
  setInterval(markOldFigures, 500);
  document.addEventListener("visibilitychange", pollOnce);
  void pollOnce();
  return () => void pollOnce();
}
