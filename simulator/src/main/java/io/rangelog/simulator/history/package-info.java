/**
 * What applications sent and received through the public client API, and which faults were active
 * meanwhile. A history holds no broker state, so the promise checkers judge only what a user sees.
 */
package io.rangelog.simulator.history;
