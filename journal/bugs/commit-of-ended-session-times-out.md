# A commit with outputs threw `TIMEOUT` instead of returning false

**How it showed.** Seed 26900001 failed with that unexpected error, once other changes had shifted its schedule.

**Cause.** A commit was queued behind a request, and its session had ended. When that request timed out, the worker had no outbox, so it failed all queued commits as if they had no outputs. Nothing was stored.

**Fix.** The worker first settles the queued commits of ended sessions, which return false.

**Test.** That seed is in `SimulationTest#seedsWithAPipelineAreClean`. There is no scripted test, so a further shift of the schedule could lose it.
