import { X509Certificate } from "node:crypto";
import { readFileSync, statSync } from "node:fs";
import { resolve } from "node:path";
import { Agent } from "undici";
import { createRevocationOptions } from "./revocation.js";

const CHECK_INTERVAL_MILLIS = 1000;
// As in OpenSSL, each delimiter is a whole line. An incomplete certificate must not be ignored.
const PEM_CERTIFICATE = /^-----BEGIN ([A-Z0-9 ]*CERTIFICATE)-----[^-]*(-----END \1-----(?!\S))?/gm;

function createAgent(ca: string | Buffer | undefined): Agent {
  return new Agent({ connect: { ca, ...createRevocationOptions(ca) } });
}

function readCaFile(file: string): string {
  // Each of several concatenated files can start with a byte order mark.
  const text = readFileSync(file, "utf8").replaceAll("\uFEFF", "");
  // Node.js would ignore what it cannot parse, and then trust no broker, or its own CAs.
  const certificates = [...text.matchAll(PEM_CERTIFICATE)].map(([pem]) => new X509Certificate(pem));
  if (certificates.length === 0) {
    throw new TypeError(`caFile ${file} has no PEM certificate`);
  }
  return text;
}

/** The connections of one client. A change of its CA file replaces them before the next request. */
export class AgentSource {
  readonly #caFile: string | undefined;
  readonly #onError: (error: unknown) => void;
  /** Those whose last requests are still running. */
  readonly #replacedAgents = new Set<Agent>();
  #agent: Agent;
  #loadedText: string | undefined;
  #previousText: string | undefined;
  #checkMillis = performance.now();

  constructor(
    ca: string | Buffer | undefined,
    caFile: string | undefined,
    onError: (error: unknown) => void,
  ) {
    if (ca && caFile) {
      throw new TypeError("ca and caFile exclude each other");
    }
    this.#caFile = caFile ? resolve(caFile) : undefined;
    this.#onError = onError;
    this.#loadedText = this.#caFile && readCaFile(this.#caFile);
    this.#agent = createAgent(this.#loadedText ?? ca);
  }

  get isDestroyed(): boolean {
    return this.#agent.destroyed;
  }

  getAgent(): Agent {
    const isDue = performance.now() - this.#checkMillis >= CHECK_INTERVAL_MILLIS;
    if (this.#caFile && isDue && !this.isDestroyed) {
      this.#checkMillis = performance.now();
      try {
        this.#reloadFile(this.#caFile);
      } catch (error) {
        this.#onError(error);
      }
    }
    return this.#agent;
  }

  async destroy(): Promise<void> {
    await Promise.all([this.#agent, ...this.#replacedAgents].map((agent) => agent.destroy()));
  }

  #reloadFile(file: string): void {
    const text = readCaFile(file);
    // A file that is still being written may lack a revocation list.
    const isComplete =
      text === this.#previousText || Date.now() - statSync(file).mtimeMs >= CHECK_INTERVAL_MILLIS;
    this.#previousText = text;
    if (isComplete && text !== this.#loadedText) {
      const replaced = this.#agent;
      this.#agent = createAgent(text);
      this.#loadedText = text;
      this.#replacedAgents.add(replaced);
      replaced.close(() => this.#replacedAgents.delete(replaced));
    }
  }
}
