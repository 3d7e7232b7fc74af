// @ts-check
// Repeats a request, and marks the figures of its panel as stale while it fails or is late.

import { ApiError } from "./api.js";

/** A slow report is requested less often, so a console takes at most a tenth of a coordinator's time. */
const DELAY_PER_RESPONSE_TIME = 10;
const DEFAULT_MAX_DELAY_MILLIS = 10_000;
const STALE_TIMEOUT_MILLIS = 3000;
const REQUEST_TIMEOUT_MILLIS = 40_000;

/** @param {AbortSignal} signal */
export function addRequestTimeout(signal) {
  return AbortSignal.any([signal, AbortSignal.timeout(REQUEST_TIMEOUT_MILLIS)]);
}

/** @param {unknown} error */
export function formatError(error) {
  return error instanceof ApiError
    ? error.message
    : "The broker of this page does not answer; open the console of another broker";
}

/**
 * Calls `update` repeatedly while the page is visible. The style sheet fades the figures in the
 * panel of `errorElement` while it has text. Returns a function that aborts the current request or
 * delay, so that no response for an earlier view is shown.
 * @param {HTMLElement} errorElement
 * @param {number} minDelayMillis
 * @param {(signal: AbortSignal) => Promise<void>} update
 * @param {number} maxDelayMillis bounds the longer delay that follows a slow response
 */
export function startPolling(
  errorElement,
  minDelayMillis,
  update,
  maxDelayMillis = DEFAULT_MAX_DELAY_MILLIS,
) {
  let controller = new AbortController();
  let updateTime = "";
  let nextRequestMillis = Date.now();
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
    const staleTimer = setTimeout(
      () => showError("The broker of this page does not answer"),
      STALE_TIMEOUT_MILLIS,
    );
    let delayMillis = 0;
    try {
      if (!document.hidden) {
        await update(addRequestTimeout(signal));
        errorElement.textContent = "";
        updateTime = new Date().toLocaleTimeString("sv");
        delayMillis = Math.min(
          maxDelayMillis,
          DELAY_PER_RESPONSE_TIME * (performance.now() - startMillis),
        );
        nextRequestMillis = Date.now() + Math.max(minDelayMillis, delayMillis);
        // The style sheet shows the age of figures that a long delay keeps on the page.
        errorElement.dataset.note =
          delayMillis > minDelayMillis + STALE_TIMEOUT_MILLIS ? `As of ${updateTime}` : "";
      }
    } catch (error) {
      if (!signal.aborted) {
        showError(formatError(error));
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
