/**
 * The entry points of {@code rangelog bench run} and {@code rangelog demo}. A run leaves no process
 * and no data behind, also when it is interrupted.
 */
package io.rangelog.bench;
