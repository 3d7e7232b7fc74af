# epoll against io_uring

## Problem

Delivery to many consumers is dominated by socket writes of about 15 µs each. With epoll each write is
a system call. io_uring submits all writes of a loop pass in one.

## Measured

Netty 4.2.21's io_uring transport with its default settings, on all loops of the brokers; the clients
stayed on epoll. Linux 7.3 in a 32-core virtual machine that other work overloaded (see the load
average), loopback, no pinning, brokers sized for 2 cores, no fsync delay, 216 B incompressible
records, 600 services, no scheduled events. The variants alternated. No run had a violation.

| Scenario | Transport | Broker CPU, µs per delivery | Thousand TCP segments/s | p99, ms | Load average |
|---|---|---|---|---|---|
| `fanout.json`, 3 brokers, 3,000 ranges, 2,000 records/s, 12 s measured | epoll | 2.44, 2.69, 2.58 | 97, 86, 81 | 188, 186, 668 | 88, 123, 230 |
| | io_uring | 2.54, 2.77, 2.51 | 85, 87, 79 | 313, 549, 606 | 139, 142, 186 |
| `surge.json`, 6 brokers, from 512 ranges, 1,500 to 15,000 records/s, 15 s measured | epoll | 13.1, 12.8, 12.1 | 127, 126, 97 | 498, 553, 1,360 | 190, 220, 156 |
| | io_uring | 12.9, 12.9, 15.6 | 143, 133, 146 | 307, 422, 209 | 173, 115, 117 |

Segments are those sent from the brokers' listening ports near the end of a run, and stand in for
socket writes. The low rates keep frames small, which favors the transport with the cheaper write,
and makes the CPU per delivery far higher than at full rate. Runs this short include JIT compilation.

io_uring saved no CPU: the means are 2.57 against 2.60 µs and 12.6 against 13.8 µs. The likely reason
is that a write's cost is the TCP stack, which on loopback includes the receiving side, and not the
entry into the kernel. That was not profiled.

In the surge, io_uring sent more segments and had the lower p99 in all three pairs. Its runs also had
the lower load average in all three, and a broker that is descheduled less flushes more often, so
this shows nothing either way. Latencies on this machine measure its scheduler.

## Choice

epoll stays. io_uring showed no gain, adds two jars, and is blocked by the default seccomp profile of
common container runtimes. No user needs it, so it has no switch: the commit "Add io_uring as a
transport for comparison" holds it, and "Remove the io_uring transport" removes it.

Not tried: a quiet machine, a real NIC, full rates, buffer rings, zero-copy sends and submission
polling. A gain of a few percent would not have been visible here.
