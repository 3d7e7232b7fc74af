# Concurrent creations exceed the limit on ranges

**This bug is open.** It was listed among the known limits, and a model reproduced it. `cases/interfaces/concurrent-large-creations` shows it, and is
expected to fail.

**How it shows.** Five brokers accepted four topics of 340,000 ranges each, against a limit of 349,525 in all. None halted within 30 s.

**Cause.** Coordinators on different brokers do not see each other's uncommitted creations.

**State.** No fix was tried yet. It needs a reservation in the registry, or creation through the paced splits.
