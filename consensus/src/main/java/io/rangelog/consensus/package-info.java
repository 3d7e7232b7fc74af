/**
 * Raft and SWIM as single-threaded state machines. They know nothing of topics, sockets or event
 * loops: time and randomness are passed in, and messages and writes leave through interfaces.
 */
package io.rangelog.consensus;
