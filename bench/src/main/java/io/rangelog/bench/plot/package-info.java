/** Draws a report's time windows. It reads the JSON, so that it also accepts older reports. */
package io.rangelog.bench.plot;
