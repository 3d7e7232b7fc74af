/**
 * Maintains closed streams and their topics: it delivers closures and settings, repairs missing
 * copies, and deletes expired streams and deleted topics.
 */
package io.rangelog.broker.coordinator.history;
