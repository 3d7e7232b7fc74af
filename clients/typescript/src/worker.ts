import { hostname } from "node:os";
import { types } from "node:util";
import type { Checkpoint, CheckpointChanges, CheckpointStore, GroupId } from "./checkpoints.js";
import { DataLostError, hasCode, RangelogError, UnavailableError } from "./errors.js";
import { MarkerFilter } from "./markers.js";
import {
  type ConsumerRecord,
  createRecord,
  DEFAULT_POLL_TIMEOUT_MILLIS,
  formatStart,
  type PollOptions,
  type RecordRow,
  type Start,
} from "./records.js";
import { Session } from "./session.js";
import type { Transport } from "./transport.js";

export interface GroupOptions {
  /** Where the group starts if this worker creates it; by default, "earliest". */
  start?: Start;
  /** Header conditions such as "country=de,fr". All workers of a group must have the same. */
  filters?: readonly string[];
  /** By default, PID@HOST. A restarted worker with the same name gets its keys back. */
  name?: string;
  /** After how long without a heartbeat the worker's keys move; by default, 3,000. */
  sessionTimeoutMillis?: number;
  /** The longest time between a poll and the next poll or commit; by default, 60,000. */
  processingTimeoutMillis?: number;
  /**
   * Receives each DataLostError of the worker's iteration, which then continues after the loss.
   * Without it, the iteration throws the error.
   */
  onDataLost?: (error: DataLostError) => unknown;
}

export interface GroupBatch {
  readonly records: readonly ConsumerRecord[];
  /** A later owner of a key has a higher generation. */
  readonly generation: bigint;
}

interface CheckpointUpdate {
  generation: string;
  expectedCursor: string;
  cursor: string;
}

interface PollResponse {
  records: RecordRow[];
  generation: string;
  generationToken?: string;
  batchId: string;
  checkpoint?: CheckpointUpdate | undefined;
}

interface JoinResponse {
  workerId: string;
  groupId?: string;
  generation?: string;
  generationToken?: string;
}

type BatchOrigin = Omit<PollResponse, "records"> & { session: Session };

/**
 * Joins the same group again, through any broker, whenever its session has ended. Its polls must not
 * overlap.
 */
abstract class BaseWorker {
  readonly #origins = new WeakMap<GroupBatch, BatchOrigin>();
  #session: Session | undefined;
  #groupId: string | undefined;
  #maxGeneration = 0n;
  #generationToken: string | undefined;
  #isClosed = false;

  constructor(
    private readonly transport: Transport,
    protected readonly group: GroupId,
    private readonly options: GroupOptions,
  ) {}

  /** Returns `worker` once it is a member of its group. */
  static async startWorker<T extends BaseWorker>(worker: T): Promise<T> {
    await worker.transport.runWithFailover((origin, timeout) =>
      worker.#getOrJoinSession(origin, timeout),
    );
    return worker;
  }

  get isClosed(): boolean {
    return this.#isClosed;
  }

  /**
   * Returns the records after the last commit, or an empty batch after the timeout. After a
   * DataLostError, the next poll continues after the loss.
   */
  poll(options: PollOptions = {}): Promise<GroupBatch> {
    return this.transport.runWithFailover(async (origin, timeoutMillis) =>
      this.pollSession(await this.#getOrJoinSession(origin, timeoutMillis), options),
    );
  }

  /** Leaves the group, which frees the worker's keys at once and ends its iteration. */
  async close(): Promise<void> {
    if (!this.#isClosed) {
      this.#isClosed = true;
      await this.#session?.leaveGroup();
    }
  }

  /** Yields the batches that have records, and waits through any outage of the cluster. */
  async *[Symbol.asyncIterator](): AsyncIterator<GroupBatch> {
    while (!this.#isClosed) {
      const batch = await this.poll().catch(async (error) => {
        if (error instanceof UnavailableError) {
          this.transport.onRetry(error);
        } else if (error instanceof DataLostError && this.options.onDataLost) {
          await this.options.onDataLost(error);
        } else if (!this.#isClosed) {
          throw error;
        }
      });
      if (batch?.records.length && !this.#isClosed) {
        yield batch;
      }
    }
  }

  protected getOrigin(batch: GroupBatch): BatchOrigin {
    const origin = this.#origins.get(batch);
    if (!origin) {
      throw new TypeError("batch was not returned by this worker");
    }
    return origin;
  }

  protected async pollSession(session: Session, options: PollOptions): Promise<GroupBatch> {
    const { timeoutMillis = DEFAULT_POLL_TIMEOUT_MILLIS, maxRecords } = options;
    const lossId = session.reportedLossId;
    session.reportedLossId = undefined;
    try {
      if (lossId !== undefined) {
        await session.sendRequest("commit", { body: { batchId: lossId } });
      }
      const { records, ...fields } = await session.sendRequest<PollResponse>("poll", {
        query: { timeout: `${timeoutMillis}ms`, maxRecords },
        pollTimeoutMillis: timeoutMillis,
        requiredFields: ["records", "generation", "batchId"],
      });
      const batch = { records: records.map(createRecord), generation: BigInt(fields.generation) };
      this.#recordGeneration(fields);
      this.#origins.set(batch, { ...fields, session });
      return batch;
    } catch (error) {
      if (hasCode(error, "DATA_LOST")) {
        session.reportedLossId = error.response.batchId;
      }
      throw error;
    }
  }

  #recordGeneration({ generation = "0", generationToken }: Partial<JoinResponse>): void {
    if (generationToken && BigInt(generation) > this.#maxGeneration) {
      this.#maxGeneration = BigInt(generation);
      this.#generationToken = generationToken;
    }
  }

  async #getOrJoinSession(origin: string, timeoutMillis: number): Promise<Session> {
    if (!this.#isClosed && (this.#session?.hasEnded ?? true)) {
      this.#session?.startLeaving();
      const { sessionTimeoutMillis = 3000, processingTimeoutMillis = 60_000 } = this.options;
      const path = ["topics", this.group.topic, "groups", this.group.name, "workers"];
      const body = {
        name: this.options.name ?? `${process.pid}@${hostname()}`,
        from: formatStart(this.options.start),
        filter: this.options.filters,
        sessionTimeout: `${sessionTimeoutMillis}ms`,
        processingTimeout: `${processingTimeoutMillis}ms`,
        checkpointStore: this instanceof TransactionalWorker,
        ...(this.#groupId && { groupId: this.#groupId, generationToken: this.#generationToken }),
      };
      const { workerId, groupId, ...fields } = await this.transport.sendRequest<JoinResponse>(
        origin,
        { method: "POST", path, body, requiredFields: ["workerId"] },
        timeoutMillis,
      );
      this.#groupId = groupId ?? this.#groupId;
      this.#recordGeneration(fields);
      this.#session = new Session(
        this.transport,
        origin,
        [...path, workerId],
        sessionTimeoutMillis,
      );
      if (this.#isClosed) {
        await this.#session.leaveGroup();
      }
    }
    if (this.#isClosed || !this.#session) {
      throw new RangelogError({ code: "CLOSED", message: "the worker is closed" });
    }
    return this.#session;
  }
}

/** A worker whose cursor the cluster stores. It gets each record at least once. */
export class Worker extends BaseWorker {
  /**
   * Commits the latest batch, or its first `recordCount` records. Returns false if the records may
   * be delivered again, as after the worker was replaced.
   */
  async commit(batch: GroupBatch, recordCount?: number): Promise<boolean> {
    const { session, batchId } = this.getOrigin(batch);
    return (await session.sendBatchRequest("commit", batchId, recordCount)) !== undefined;
  }
}

/** A worker that commits its cursor with its output, so each record takes effect once. */
export class TransactionalWorker<Transaction> extends BaseWorker {
  readonly #markerFilter = new MarkerFilter();

  constructor(
    transport: Transport,
    group: GroupId,
    options: GroupOptions,
    private readonly store: CheckpointStore<Transaction>,
  ) {
    super(transport, group, options);
  }

  /**
   * Calls `writeOutput` with the latest batch, or its first `recordCount` records, in the
   * transaction that stores the cursor after them.
   *
   * Returns false, and writes nothing, if the batch is outdated. After that or an exception,
   * continue with the next poll: it resumes at the cursor that the store holds.
   */
  async commit(
    batch: GroupBatch,
    writeOutput: (transaction: Transaction, records: ConsumerRecord[]) => Promise<unknown>,
    recordCount?: number,
  ): Promise<boolean> {
    const origin = this.getOrigin(batch);
    const { session, batchId } = origin;
    if (!origin.checkpoint) {
      return true;
    }
    const selection =
      recordCount === undefined
        ? origin
        : await session.sendBatchRequest<Pick<PollResponse, "checkpoint">>(
            "checkpoint",
            batchId,
            recordCount,
          );
    if (!selection?.checkpoint) {
      return false;
    }
    const { generation, expectedCursor, cursor } = selection.checkpoint;
    const writeAsOwner = async (transaction: Transaction) => {
      const result = await writeOutput(transaction, batch.records.slice(0, recordCount));
      if (types.isGeneratorObject(result)) {
        throw new TypeError("writeOutput has returned a generator, whose body has not run");
      }
      // Until a successor has claimed the keys, only this check fences a replaced worker.
      const startMillis = performance.now();
      const isOwner = (await session.sendBatchRequest("checkpoint", batchId)) !== undefined;
      return isOwner && !this.#hasStalledSince(startMillis);
    };
    const expected = { generation, cursor: expectedCursor };
    const isCommitted = await this.store.commitOutput(this.group, expected, cursor, writeAsOwner);
    if (isCommitted) {
      // If this request fails, the next poll finds the cursor in the store.
      await session.sendBatchRequest("commit", batchId, recordCount);
    }
    return isCommitted;
  }

  protected override async pollSession(
    session: Session,
    options: PollOptions,
  ): Promise<GroupBatch> {
    let batch: GroupBatch | undefined;
    while (!batch) {
      try {
        batch = await super.pollSession(session, options);
      } catch (error) {
        if (!hasCode(error, "CLAIM_REQUIRED")) {
          throw error;
        }
        await this.store.updateCheckpoints(this.group, (storeId, checkpoints) =>
          this.#computeClaim(session, storeId, checkpoints),
        );
      }
    }
    if (batch.records.length === 0) {
      // Its cursor may have advanced, and the stored one would expire with retention.
      await this.commit(batch, async () => {});
      this.getOrigin(batch).checkpoint = undefined;
    }
    return batch;
  }

  async #computeClaim(
    session: Session,
    storeId: string,
    rows: Checkpoint[],
  ): Promise<CheckpointChanges> {
    const startMillis = performance.now();
    const changes = await this.#markerFilter.computeChanges(rows, (checkpoints) =>
      session.sendRequest<CheckpointChanges>("claim", { body: { storeId, checkpoints } }),
    );
    if (this.#hasStalledSince(startMillis)) {
      const message = "a claim took longer than the store's stallTimeoutMillis";
      throw new UnavailableError({ code: "TIMEOUT", message });
    }
    return changes;
  }

  /** The margin covers the round trips to the database. */
  #hasStalledSince(startMillis: number): boolean {
    return performance.now() - startMillis >= 0.9 * (this.store.stallTimeoutMillis ?? Infinity);
  }
}
