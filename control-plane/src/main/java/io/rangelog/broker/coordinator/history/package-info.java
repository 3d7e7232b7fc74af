/**
 * Maintains closed streams and their topics: it delivers closures and settings, repairs missing
 * copies, checks those of rolled-back disks, and deletes expired streams and deleted topics.
 */
package io.rangelog.broker.coordinator.history;
