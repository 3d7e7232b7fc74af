const PROBE_INTERVAL_MILLIS = 30_000;
const MAX_PROBE_INTERVAL_MILLIS = 1_920_000;

/**
 * Times the return of a client to its first broker, without which a restarted one would stay
 * unused. The interval doubles while each return soon ends in another failover.
 */
export class ReturnSchedule {
  #intervalMillis = PROBE_INTERVAL_MILLIS;
  #probeMillis: number | undefined;
  #returnMillis = Number.NEGATIVE_INFINITY;

  isProbeDue(hasFailedOver: boolean, nowMillis: number): boolean {
    if (!hasFailedOver) {
      return false;
    }
    if (this.#probeMillis === undefined) {
      const isRelapse = nowMillis - this.#returnMillis < this.#intervalMillis;
      this.#intervalMillis = isRelapse
        ? Math.min(2 * this.#intervalMillis, MAX_PROBE_INTERVAL_MILLIS)
        : PROBE_INTERVAL_MILLIS;
    } else if (nowMillis < this.#probeMillis) {
      return false;
    }
    const isDue = this.#probeMillis !== undefined;
    this.#probeMillis = nowMillis + this.#intervalMillis;
    return isDue;
  }

  recordReturn(nowMillis: number): void {
    this.#probeMillis = undefined;
    this.#returnMillis = nowMillis;
  }
}
