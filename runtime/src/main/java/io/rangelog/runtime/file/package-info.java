/**
 * The production {@link io.rangelog.runtime.Disk}: a directory of the local file system, locked
 * against other processes. After any failure other than a full disk, no queue runs again, so a
 * failed write or fsync is never retried into success.
 */
package io.rangelog.runtime.file;
