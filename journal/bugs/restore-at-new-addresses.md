# A cluster whose addresses had all changed never served

**Found by** an independent model tester.

**How it showed.** Nine brokers were restored on new machines. No seed was a member of the root group, or the seeds started 35 s late.
The registry kept the old addresses, and health proposed `--accept-data-loss` for running brokers.

**Cause.** A broker learned a moved peer's address only from that peer's own frames, and it probed its seeds only once. Two members
of the root group that were not seeds therefore never connected, and nobody could register the moves.

**Fix.** Until its address is registered, a broker asks its seeds every second for the addresses from which moved brokers have sent,
and probes them (`AddressExchange`).

**Test.** `FormationTest.brokersOnNewAddressesFindEachOtherThroughALateSeed`.

**Cost.** None.
