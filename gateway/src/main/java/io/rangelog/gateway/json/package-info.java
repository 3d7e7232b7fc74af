/**
 * The JSON forms of records and operator reports, shared by the HTTP API and the command line.
 *
 * <p>Invariant: a written record is valid input for the parser, and preserves all bytes.
 */
package io.rangelog.gateway.json;
