/** Assembles a client from its state machines and threads. */
package io.rangelog.client.assembly;
