/** Clients that record their calls and results. They judge nothing. */
package io.rangelog.audit.workload;
