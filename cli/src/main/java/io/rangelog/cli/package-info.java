/**
 * The {@code rangelog} command. Data goes to stdout, progress and errors to stderr. A failure
 * prints {@code CODE: cause} and exits non-zero.
 */
package io.rangelog.cli;
