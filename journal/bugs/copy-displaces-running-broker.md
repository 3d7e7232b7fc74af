# A running copy of a data directory displaced its original

**Found by** an independent model tester.

**How it showed.** A backup of one broker was started on another machine while that broker ran. Its registered address alternated several
times a second. After one more broker had been killed, shards stayed unavailable although a majority ran.

**Cause.** The registry checked for a live owner only if the disk ID differed, and every broker took the process that had sent last.

**Fix.** `CopyGuard` drops the frames of a registered disk from another address, while that disk answers at its registered one. Once
the two have been heard side by side for 2 s, the copy is refused, and exits with `MEMBERSHIP_REFUSED`.

**A bug of the first fix.** Another independent model tester changed a broker's advertised address to a host name of the same socket.
The link to the old address was up, because the new process answered there, so its frames were dropped for good. The guard now
admits the sender once the original has not answered its probes for 2 s.

**A bug of the second fix.** An independent model found by reading that those 2 s ran from the original's last frame. A copy whose frames were
2 s apart was therefore admitted, although the original had answered. They now run from the oldest unanswered probe.

**A gap.** A third tester started the copy while the original was paused. The copy took its place, and the resumed original kept running unheard, with `/readyz` at 200.
It ignored the refusals, because its own registry still listed it, and its requests for the new one were dropped. Those are now answered, so it exits.

**Test.** `CopyGuardTest`, `FormationTest.stopsAnOriginalThatACopyDisplacedDuringItsPause`, `FormationTest.refusesACopyOfARunningBroker` and `brokerMovesToAnAliasOfItsRegisteredAddress`.

**Cost.** A broker that moves is heard only after a probe of its old address has failed, which takes at most 2 s.
