export type { Checkpoint, CheckpointChanges, CheckpointStore, GroupId } from "./checkpoints.js";
export { Client, type ConsumerOptions } from "./client.js";
export type { Batch, Consumer } from "./consumer.js";
export {
  AccessError,
  CursorError,
  DataLostError,
  InvalidArgumentError,
  NotFoundError,
  RangelogError,
  SendError,
  UnavailableError,
} from "./errors.js";
export { type PostgresConnection, type PostgresPool, PostgresStore } from "./postgres.js";
export type { Producer, SendOptions, SendResult } from "./producer.js";
export type { ConsumerRecord, PollOptions, Start } from "./records.js";
export type { ClientOptions } from "./transport.js";
export type { GroupBatch, GroupOptions, TransactionalWorker, Worker } from "./worker.js";
