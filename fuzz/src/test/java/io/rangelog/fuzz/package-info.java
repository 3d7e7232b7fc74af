/**
 * Fuzz tests. Any input must give a result or a clear error, within bounded memory.
 *
 * <p>Each class has one target, because Jazzer fuzzes one per JVM. Targets of package-private
 * parsers are in the parser's package. The normal build replays the seeds and the inputs under
 * {@code src/test/resources}; docs/testing/correctness.md has the command that generates new
 * inputs.
 */
package io.rangelog.fuzz;
