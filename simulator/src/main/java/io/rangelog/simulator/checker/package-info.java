/**
 * One checker per promise and per invariant. Promise checkers read the client history after the
 * run. Invariant checkers listen to the cluster model and fail at the offending event. Each throws
 * a {@link io.rangelog.simulator.history.Violation}.
 */
package io.rangelog.simulator.checker;
