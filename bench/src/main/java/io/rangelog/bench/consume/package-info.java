/**
 * The consumer side of a run. Many workers share a few threads and never block them: a worker has
 * at most one pending activation, which is a readiness callback, a timer or a queued task.
 */
package io.rangelog.bench.consume;
