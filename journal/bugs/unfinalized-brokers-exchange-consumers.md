# Brokers exchange their consumers until an upgrade is finalized

**Found by** an independent model tester, on real processes at f175dacb.

**How it showed.** Three brokers were upgraded from 0.4.0, and all their disks then took 150 ms per fsync. They redirected 12 consumers 165 times, at 3 to 4 per second until the run ended.
After `cluster finalize-upgrade`, the same load had no redirect. No record was late or wrong, but each redirect makes a consumer avoid a broker for up to 10 minutes, also the one in its own rack.

**Promise.** [Delivery](../../docs/design/delivery.md#choosing-a-replica) says that a broker redirects only if another member of its set has no such delay.

**Cause.** A broker gossips `has_delayed_commits` only from feature version 0.5, but `CongestionMonitor` runs before that too. Every peer then seems to have no delay.

**Fix.** The redirects were [removed](../congested-brokers.md#why-it-was-removed), and with them this case, which read their metric.
