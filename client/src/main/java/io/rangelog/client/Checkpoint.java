package io.rangelog.client;

/**
 * The progress of one key slice of a consumer group in a {@link CheckpointStore}.
 *
 * @param generation identifies the checkpoint within its group. A negative one marks a reset as
 *     applied, and is nobody's progress.
 * @param cursor also defines the key slice. Equal cursors have equal encodings.
 */
public record Checkpoint(long generation, Cursor cursor) {}
