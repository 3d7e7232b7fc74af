# The Netty runtime

## Problem

The state machines batch per loop pass: they queue a task with `execute`, and expect the frames of
one pass to leave in one write. A peer's frame header must not decide how much memory a broker
allocates. Client applications must run without JVM flags.

## Choices

These were made from Netty's design and not from measurements of the alternatives.

- **Task phase.** Netty 4.2 runs tasks for up to a second before it polls sockets again, so a task
  that yields by requeueing itself would not yield. `NettyLoop` runs due timers, then all tasks that
  were already queued, then follow-up tasks for at most 200 us, and then flushes. A time limit on
  all tasks would let reads add tasks faster than they run.
- **Inbound frames.** Netty's length-field decoder accumulates a partial frame in a second buffer,
  and the payload would then be copied again. Allocating the declared length at once would let five
  bytes claim 16 MiB. The decoder copies directly into the payload array, and sizes it at the
  declared length or at 16 times the bytes received, whichever is less.
- **Outbound frames.** A connection's buffer starts at the size of its previous flush. When that is
  too small, another buffer joins the same gathering write, instead of a copy into a larger one.
- **Transport.** From JDK 24, loading the epoll library prints a warning unless native access is
  enabled, so the runtime then uses NIO, whose timers have millisecond resolution. A client program
  without flags ran on JDK 17 and on JDK 25 with no JVM warning.

## Stopping while connections arrive

About one broker start in seven logged a `RejectedExecutionException` when the network warm-up ended. It was
taken for cosmetic until it failed `MainTest`. All loops were stopped at once, so a connection could be
accepted by a loop that was already stopping. Closing the listening socket first was not enough: a handshake in
progress still moved its channel to a stopped loop. The runtime now closes the socket, stops the acceptor
loop, and only then stops the others. A test that times out 100 warm-ups failed before and after the first
step, and passes with both.
