/**
 * Random runs that destroy every copy of some records, or restore the whole cluster. The cluster
 * model and its checkers assume a single history, so these runs compare what the applications
 * receive with a ledger of the disks instead.
 */
package io.rangelog.simulator.loss;
