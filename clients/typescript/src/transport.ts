import { randomInt } from "node:crypto";
import { once } from "node:events";
import { stringify } from "node:querystring";
import { setTimeout as sleep } from "node:timers/promises";
import { promisify } from "node:util";
import { gunzip } from "node:zlib";
import { AgentSource } from "./agents.js";
import { AccessError, RangelogError, UnavailableError } from "./errors.js";
import { decodeResponse, MESSAGE_PACK_TYPE, requireFields } from "./responses.js";
import { ReturnSchedule } from "./returns.js";

export interface ClientOptions {
  /** The bearer token. It requires HTTPS. */
  token?: string | undefined;
  /** The trusted certificates and revocation lists in PEM format; by default, those of Node.js. */
  ca?: string | Buffer | undefined;
  /** Replaces `ca` with a file of that format, which the client reloads after each change. */
  caFile?: string | undefined;
  /** For how long a request is repeated through other brokers; by default, 60,000. */
  retryTimeoutMillis?: number;
  /**
   * Accepts gzip, which makes JSON events several times smaller; by default, true. Turn it off on a
   * fast network, where that halves a broker's CPU time per record.
   */
  compression?: boolean;
  /** The only cluster that the client uses; by default, the first that answers. */
  clusterId?: string | undefined;
  /** Receives the errors from which the client recovers by itself, for logging. */
  onRetry?: (error: unknown) => void;
}

export interface Request {
  method: "GET" | "POST" | "DELETE";
  /** The segments after /v1. */
  path: readonly string[];
  query?: Record<string, string | number | readonly string[] | undefined>;
  /** Anything but a Buffer is sent as JSON. */
  body?: object;
  /** For how long the broker may wait for records. */
  pollTimeoutMillis?: number;
  /** A successful response without one of these fields is an error. */
  requiredFields?: readonly string[];
}

// A paused broker never answers. The timeout doubles with each slow attempt, because an outage of
// some keys can delay a valid response for a minute.
export const FIRST_RESPONSE_TIMEOUT_MILLIS = 5000;
const MAX_RESPONSE_TIMEOUT_MILLIS = 80_000;
const MAX_BACKOFF_MILLIS = 1000;
// After a slow attempt, a broker must first answer a probe, so that a lost rack does not use up the
// deadline with long timeouts. A slow network needs longer probes, so their timeout doubles too.
const FIRST_PROBE_TIMEOUT_MILLIS = 2000;
const MAX_PROBE_COUNT_PER_TIMEOUT = 8;
const CLUSTER_ID_HEADER = "rangelog-cluster-id";
/** One broker's refusal with such a code is not the cluster's answer. */
export const BROKER_REFUSAL_CODES = ["TLS_FAILED", "UNAUTHENTICATED", "WRONG_CLUSTER"];
const CONCLUSIVE_ACCESS_REFUSAL_COUNT = 3;

/** The connections of one client, with failover between the brokers of one cluster. */
export class Transport {
  readonly retryTimeoutMillis: number;
  readonly onRetry: (error: unknown) => void;
  readonly #origins: string[];
  readonly #agents: AgentSource;
  readonly #headers: Record<string, string>;
  readonly #returnSchedule = new ReturnSchedule();
  #originIndex = 0;
  #clusterId: string | undefined;

  constructor(urls: readonly string[], options: ClientOptions) {
    const token = options.token?.trim() ?? "";
    const pattern = token ? /^https:\/\/[^/]+\/?$/ : /^https?:\/\/[^/]+\/?$/;
    if (urls.length === 0 || !urls.every((url) => pattern.test(url))) {
      throw new TypeError(
        `urls must have the form https://HOST:PORT, or without a token http://HOST:PORT, but are [${urls}]`,
      );
    }
    if (!/^[!-~]*$/.test(token)) {
      throw new TypeError("token must have only printable ASCII characters, and no whitespace");
    }
    if (options.clusterId !== undefined && !/^[0-9a-f]{16}$/i.test(options.clusterId)) {
      throw new TypeError(`clusterId must be 16 hexadecimal digits, but is ${options.clusterId}`);
    }
    this.#clusterId = options.clusterId?.toLowerCase();
    this.retryTimeoutMillis = options.retryTimeoutMillis ?? 60_000;
    this.onRetry = options.onRetry ?? (() => {});
    // The brokers of a rack, which fail together, are often adjacent in `urls`.
    this.#origins = [];
    for (const url of urls) {
      this.#origins.splice(randomInt(this.#origins.length + 1), 0, new URL(url).origin);
    }
    this.#agents = new AgentSource(options.ca, options.caFile, this.onRetry);
    this.#headers = {
      accept: `${MESSAGE_PACK_TYPE}, application/json`,
      // Asks for interim responses while a quota delays a request.
      prefer: "processing",
      ...(options.compression !== false && { "accept-encoding": "gzip" }),
      ...(token && { authorization: `Bearer ${token}` }),
    };
  }

  async sendRequest<T>(origin: string, request: Request, timeoutMillis: number): Promise<T> {
    const query = { clusterId: this.#clusterId, ...request.query };
    const path = formatPath({ ...request, query });
    const target = `${request.method} ${origin}${path.split("?")[0]}`;
    const timeout = Math.ceil(timeoutMillis + (request.pollTimeoutMillis ?? 0));
    try {
      const { statusCode, headers, body } = await this.#agents.getAgent().request({
        origin,
        path,
        method: request.method,
        headers: this.#headers,
        body: Buffer.isBuffer(request.body) ? request.body : JSON.stringify(request.body),
        headersTimeout: timeout,
        bodyTimeout: timeout,
      });
      const bytes = Buffer.from(await body.arrayBuffer());
      this.#bindCluster(origin, headers[CLUSTER_ID_HEADER]?.toString());
      const content = headers["content-encoding"] ? await promisify(gunzip)(bytes) : bytes;
      const fields = decodeResponse(target, statusCode, `${headers["content-type"]}`, content);
      requireFields(target, fields, request.requiredFields ?? []);
      return fields as T;
    } catch (cause) {
      throw this.#convertError(target, cause);
    }
  }

  #convertError(target: string, cause: unknown): RangelogError {
    if (cause instanceof RangelogError) {
      return cause;
    }
    if (this.#agents.isDestroyed) {
      return new RangelogError({ code: "CLOSED", message: "the client is closed" });
    }
    const message = `${target}: ${cause}`;
    return /CERT|SIGNATURE/.test(`${(cause as NodeJS.ErrnoException).code}`)
      ? new AccessError({ code: "TLS_FAILED", message }, { cause })
      : new UnavailableError({ code: "NO_RESPONSE", message }, { cause });
  }

  /** Returns to the first origin if its broker is ready. No request waits for that. */
  async #returnToFirstBroker(): Promise<void> {
    const { statusCode, body } = await this.#agents.getAgent().request({
      origin: this.#origins[0] as string,
      path: "/readyz",
      method: "GET",
      signal: AbortSignal.timeout(FIRST_PROBE_TIMEOUT_MILLIS),
    });
    await body.dump();
    if (statusCode === 200) {
      this.#originIndex = 0;
      this.#returnSchedule.recordReturn(performance.now());
    }
  }

  /** Throws unless the broker sends any response. */
  async #probeBroker(origin: string, failedProbeCount: number, maxTimeoutMillis: number) {
    const probeCountPerTimeout = Math.min(this.#origins.length, MAX_PROBE_COUNT_PER_TIMEOUT);
    const exponent = Math.floor(failedProbeCount / probeCountPerTimeout);
    const signal = AbortSignal.timeout(
      Math.min(FIRST_PROBE_TIMEOUT_MILLIS * 2 ** exponent, maxTimeoutMillis),
    );
    const response = this.#agents
      .getAgent()
      .request({ origin, path: "/healthz", method: "GET", signal })
      .then(({ body }) => body.dump());
    // undici applies the signal only once it has a connection.
    const timeout = once(signal, "abort").then(() => signal.throwIfAborted());
    await Promise.race([response, timeout]).catch((cause) => {
      throw this.#convertError(`GET ${origin}/healthz`, cause);
    });
  }

  /**
   * Calls `attempt` with each broker in turn while it is unavailable or refuses the client. Throws a
   * refusal once it counts as the cluster's answer.
   */
  async runWithFailover<T>(
    attempt: (origin: string, timeoutMillis: number) => Promise<T>,
    deadlineMillis = performance.now() + this.retryTimeoutMillis,
    readClockMillis = () => performance.now(),
  ): Promise<T> {
    const errorsByIndex = new Map<number, RangelogError>();
    let timeoutMillis = FIRST_RESPONSE_TIMEOUT_MILLIS;
    let failedProbeCount = 0;
    if (this.#returnSchedule.isProbeDue(this.#originIndex !== 0, performance.now())) {
      this.#returnToFirstBroker().catch(() => {});
    }
    for (let attemptIndex = 0; ; attemptIndex++) {
      const originIndex = this.#originIndex;
      const backoffMillis = Math.min(20 * 2 ** attemptIndex, MAX_BACKOFF_MILLIS);
      const origin = this.#origins[originIndex] as string;
      let startMillis: number | undefined;
      try {
        if (timeoutMillis > FIRST_RESPONSE_TIMEOUT_MILLIS) {
          await this.#probeBroker(origin, failedProbeCount, timeoutMillis);
        }
        startMillis = performance.now();
        const remainingMillis = Math.max(
          FIRST_RESPONSE_TIMEOUT_MILLIS,
          deadlineMillis - readClockMillis(),
        );
        return await attempt(origin, Math.min(timeoutMillis, remainingMillis));
      } catch (error) {
        if (!(error instanceof RangelogError)) {
          throw error;
        }
        if (!(BROKER_REFUSAL_CODES.includes(error.code) || error instanceof UnavailableError)) {
          throw error;
        }
        errorsByIndex.set(originIndex, error);
        this.#originIndex = (originIndex + 1) % this.#origins.length;
        const isExpired = readClockMillis() + backoffMillis >= deadlineMillis;
        const refusal = this.#findConclusiveRefusal([...errorsByIndex.values()], isExpired);
        if (refusal) {
          const { response } = refusal;
          throw refusal instanceof AccessError
            ? refusal
            : new RangelogError(response, { cause: refusal });
        }
        if (isExpired) {
          throw error instanceof UnavailableError
            ? error
            : new UnavailableError(error.response, { cause: error });
        }
        this.onRetry(error);
      }
      if (startMillis === undefined) {
        failedProbeCount++;
      } else if (performance.now() - startMillis >= FIRST_PROBE_TIMEOUT_MILLIS) {
        timeoutMillis = Math.min(2 * timeoutMillis, MAX_RESPONSE_TIMEOUT_MILLIS);
      }
      await sleep(randomInt(backoffMillis / 2, backoffMillis));
    }
  }

  /** The request must be safe to repeat. */
  sendToAnyBroker<T>(request: Request): Promise<T> {
    return this.runWithFailover((origin, timeout) => this.sendRequest(origin, request, timeout));
  }

  close(): Promise<void> {
    return this.#agents.destroy();
  }

  /**
   * `errors` has the latest error of each URL that was tried. All URLs or three access refusals are
   * conclusive. If no other URL responds, so are the access refusals of a majority, and a single one
   * once the deadline `isExpired`.
   */
  #findConclusiveRefusal(errors: RangelogError[], isExpired: boolean): RangelogError | undefined {
    const urlCount = this.#origins.length;
    const refusals = errors.filter((error) => BROKER_REFUSAL_CODES.includes(error.code));
    const accessRefusals = refusals.filter((error) => error instanceof AccessError);
    const silentCount = errors.filter((error) => error.code === "NO_RESPONSE").length;
    let requiredCount = CONCLUSIVE_ACCESS_REFUSAL_COUNT;
    if (refusals.length + silentCount === urlCount) {
      requiredCount = isExpired ? 1 : Math.min(requiredCount, Math.floor(urlCount / 2) + 1);
    }
    return refusals.length === urlCount || accessRefusals.length >= requiredCount
      ? (accessRefusals.at(-1) ?? refusals.at(-1))
      : undefined;
  }

  /** Only a request that began before the first response can reach another cluster. */
  #bindCluster(origin: string, clusterId: string | undefined): void {
    this.#clusterId ??= clusterId;
    if (clusterId !== undefined && clusterId !== this.#clusterId) {
      const message = `${origin} does not belong to cluster ${this.#clusterId}`;
      throw new UnavailableError({ code: "WRONG_CLUSTER", message });
    }
  }
}

function formatPath({ path, query = {} }: Request): string {
  const parameters = Object.entries(query).filter(([, value]) => value !== undefined);
  return `/v1/${path.map(encodeURIComponent).join("/")}?${stringify(Object.fromEntries(parameters))}`;
}
