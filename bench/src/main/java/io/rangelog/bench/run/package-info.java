/**
 * The phases of one run: set-up, load, drain and verdict. A run passes only if the drain ends with
 * every send completed and every worker holding every record that it must have.
 */
package io.rangelog.bench.run;
