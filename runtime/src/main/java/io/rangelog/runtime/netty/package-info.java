/**
 * The production event loop and network, on Netty.
 *
 * <p>Each direction of a connection starts with the four bytes {@code RLOG}, followed by frames: a
 * big-endian int32 payload length, a type byte and the payload. The first frame is HELLO from the
 * connecting side and HELLO_RESPONSE from the listening side; no other frame is sent before both.
 *
 * <p>With a {@link io.rangelog.runtime.netty.TlsContext}, all of this is inside TLS.
 *
 * <p>Invariants: with TLS, a peer connection has presented a trusted certificate; each client stays
 * within its {@link io.rangelog.runtime.netty.ClientLimits}; invalid input closes only its
 * connection; the memory held for an incomplete frame is proportional to the bytes received, not to
 * its declared length; an idle loop blocks.
 */
package io.rangelog.runtime.netty;
