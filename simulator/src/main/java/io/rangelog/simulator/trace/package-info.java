/** Hashes a run for replay checks, and prints its frames and logs in virtual time. */
package io.rangelog.simulator.trace;
