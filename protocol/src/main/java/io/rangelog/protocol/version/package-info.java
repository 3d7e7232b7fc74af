/**
 * Lets this release run together with the previous one. Until the operator finalizes an upgrade,
 * every broker stores and replicates only what the previous release can read, and refuses the
 * features that need more. Readers accept both formats at all times.
 */
package io.rangelog.protocol.version;
