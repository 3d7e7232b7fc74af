/**
 * The offline checker. The final read-back defines each key's log. That log is checked against the
 * sends, and every other read is checked against that log.
 */
package io.rangelog.audit.check;
