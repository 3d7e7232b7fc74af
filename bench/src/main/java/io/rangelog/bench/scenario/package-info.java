/**
 * The scenario file: an immutable, fully validated description of one run. An unknown field, a
 * wrong type or a value out of range is refused with its JSON path, before any process starts.
 * Times are relative to the start of the load.
 */
package io.rangelog.bench.scenario;
