/**
 * A broker's durable state. Every write goes to one write-ahead log ({@code wal}); checkpoints move
 * it to stream files ({@code stream}), state files and a catalog, and then replace the manifest.
 * The blocks of a busy stream skip the log, which then records only their extent in the data file.
 *
 * <ul>
 *   <li>The state after a restart is the manifest's checkpoint plus the intact groups after it. It
 *       includes every write that was reported durable, and is itself durable before it is used.
 *   <li>Files other than the log change only beyond the sizes that the last checkpoint recorded,
 *       and a durable byte is only ever overwritten with the same value, so any write may tear.
 *   <li>Damage of unknown extent gives the directory a new disk ID. It is never accepted silently.
 * </ul>
 */
package io.rangelog.storage.engine;
