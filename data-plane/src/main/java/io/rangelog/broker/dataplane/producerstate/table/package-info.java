/**
 * The in-memory table of a topic's stored sequences, with its coverage, expiry and memory budgets.
 */
package io.rangelog.broker.dataplane.producerstate.table;
