import { hasCode, RangelogError, UnavailableError } from "./errors.js";
import {
  BROKER_REFUSAL_CODES,
  FIRST_RESPONSE_TIMEOUT_MILLIS,
  type Request,
  type Transport,
} from "./transport.js";

/** After an error with one of these codes, the session's broker no longer serves the worker. */
const SESSION_END_CODES = [
  "NO_RESPONSE",
  "WORKER_BUSY",
  "WORKER_NOT_FOUND",
  ...BROKER_REFUSAL_CODES,
];

/** One membership in a group, through one broker. A timer sends its heartbeats. */
export class Session {
  hasEnded = false;
  /** The batch ID of a DATA_LOST error that the application has seen. */
  reportedLossId: unknown;
  /** Its broker may still keep the keys, until the session timeout. */
  #mayBeAlive = false;
  readonly #heartbeatTimer: NodeJS.Timeout;

  constructor(
    private readonly transport: Transport,
    private readonly origin: string,
    private readonly workerPath: readonly string[],
    private readonly sessionTimeoutMillis: number,
  ) {
    const sendHeartbeat = () => this.sendRequest("heartbeat").catch(transport.onRetry);
    this.#heartbeatTimer = setInterval(sendHeartbeat, sessionTimeoutMillis / 3).unref();
  }

  /** Throws UnavailableError if the session has ended, or the request can be repeated. */
  async sendRequest<T>(operation: string, fields: Partial<Request> = {}): Promise<T> {
    const request: Request = { method: "POST", path: [...this.workerPath, operation], ...fields };
    try {
      return await this.transport.sendRequest(this.origin, request, FIRST_RESPONSE_TIMEOUT_MILLIS);
    } catch (error) {
      if (error instanceof RangelogError && error.code === "ARCHIVE_DAMAGED") {
        // The session repeats this error even after a repair.
        this.#mayBeAlive = true;
        this.#endSession();
      }
      if (hasCode(error, ...SESSION_END_CODES)) {
        this.#mayBeAlive = error.code === "NO_RESPONSE";
        this.#endSession();
      } else if (!hasCode(error, "STALE_BATCH")) {
        throw error;
      }
      // The failover would ascribe a refusal to its own URL, not to the session's.
      const code = BROKER_REFUSAL_CODES.includes(error.code) ? "WORKER_NOT_FOUND" : error.code;
      throw new UnavailableError({ ...error.response, code }, { cause: error });
    }
  }

  /** Returns undefined if the batch is outdated, or the broker cannot confirm that it is not. */
  async sendBatchRequest<T>(
    operation: string,
    batchId: string,
    recordCount?: number,
  ): Promise<T | undefined> {
    try {
      return await this.sendRequest(operation, { body: { batchId, recordCount } });
    } catch (error) {
      if (!(error instanceof UnavailableError)) {
        throw error;
      }
      this.transport.onRetry(error);
      return undefined;
    }
  }

  async leaveGroup(): Promise<void> {
    this.#endSession();
    // After a failure, the keys move at the session timeout.
    await this.transport
      .sendRequest(
        this.origin,
        { method: "DELETE", path: this.workerPath },
        this.sessionTimeoutMillis,
      )
      .catch(this.transport.onRetry);
  }

  /** Frees the keys of an ended session, without waiting for a broker that may be down. */
  startLeaving(): void {
    if (this.#mayBeAlive) {
      this.#mayBeAlive = false;
      void this.leaveGroup();
    }
  }

  #endSession(): void {
    this.hasEnded = true;
    clearInterval(this.#heartbeatTimer);
  }
}
