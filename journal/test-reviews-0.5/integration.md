# Tests changed when the mechanisms of 0.5.0 first ran together

| Test | Change |
|---|---|
| `ConsoleIT` | It expects the new wording of findings, with all topics. It also checks the rank of an unmeasured group, links under `localhost`, and no link to a dead broker. The default HTTP port of 0.3 is no longer assumed. |
| `TestCluster` | Its commands get `--enable-native-access`, as those of `bin/rangelog` do. Without it, loading zstd prints a JVM warning. |
| `ReusedAddressTest` | The second broker that fails is 2 instead of 0. The topic is now on the replica set 0, 3 and 4, so the old choice removed its quorum, and the sends rightly timed out. The assertions are unchanged. |
| `LossSimulationTest` | Two expected failures, each of one seed, passed once new faults had changed their schedules. The seeds now must be clean. **Their bugs, D17 and W1 of the known issues, are still open, and no test reaches these two forms.** |
| `CapacityPlacementTest` | The relaxed test of a broker that is slow once a minute has its original condition again, as an [expected failure](../bugs/relapsing-broker-keeps-small-backlog.md). |
| `RandomCommandTest` | The unknown format version is 7, because 6 is now the current one. |

The [second review](independent-review-2.md) objects to further tests of placement, which are not corrected yet. It does not cover the rows of this page that follow `ConsoleIT`, unless it names them.
