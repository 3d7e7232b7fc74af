# Each Flink job leaked its class loader

Found by an independent model tester. The case is `cases/frontends/flink-jobs-leak-class-loaders`.

**How it showed.** A standalone cluster that ran one small job repeatedly ran out of memory.

**Cause.** Netty's epoll library has global references to its classes, and the JVM keeps the classes of Netty's JFR events. Either keeps the job's class loader and its buffers.

**Fix.** The connector's clients use NIO, and it turns those events off unless `io.netty.jfr.enabled` is set.

**Test.** `RangelogSourceIT.closedClientReleasesItsClassLoader`, and the case.

**Cost.** NIO rounds the client's timers up to milliseconds.
