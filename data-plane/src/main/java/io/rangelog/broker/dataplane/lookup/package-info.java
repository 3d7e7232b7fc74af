/**
 * Finds the latest record of a key in the runs that a client names, on the delivery loops.
 *
 * <p>The active run is searched only after a barrier that was appended after the request has
 * committed, so it holds every record that was acknowledged before. A run counts as searched only
 * if the stream's view covers it both before and after the search (I3, I7).
 */
package io.rangelog.broker.dataplane.lookup;
