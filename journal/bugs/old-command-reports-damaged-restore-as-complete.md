# The command line of 0.3.0 reported a damaged restore as complete

**Found by** an independent model tester, on real processes.

**How it showed.** It exited with 0, and printed that the topics have every record, although no archived object was readable.

**Cause.** Brokers of 0.4.0 report damage in a field that 0.3.0 does not know.

**Fix.** A client states that it reads the field. Brokers refuse a damaged restore of any other client at its first step, which changes nothing.

**Test.** `cases/sites/old-command-reports-damaged-restore-as-complete` needs the previous release. The tester saw it fail without the fix.

**Cost.** One more field of the request. Such a restore needs the new command line.

**Since 0.5.0.** Release 0.5.0 refuses clients of 0.3.0, so the fix and its case are gone.
