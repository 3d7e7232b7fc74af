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

## Independent review of this page, and of `PipelineIT`

An independent model tester, which wrote none of these changes, compared them with cc5502be at 93c1365c. It ran the two mutations of `ReusedAddressTest`, and read the rest.

| Test | Verdict |
|---|---|
| `ConsoleIT` | As strict, with further inputs. Only the pattern for a killed broker has a wildcard, and it still requires the broker and the topic. |
| `TestCluster` | As strict. The launcher passes the same option, so the tests hide no warning that a user would see. |
| `ReusedAddressTest` | As strict, and it still catches `client-names-its-cluster`. **The mutation `broker-refuses-foreign-client` survived**, with either failing broker. A creation first asks for a ticket, and the client leaves a broker whose response names another cluster. [A new test](tester1-2.md) catches it. |
| `LossSimulationTest` | No assertion is weaker, because clean seeds are stricter than failing ones. **Coverage is lost**, as the row says: nothing would notice a fix or a worsening of those two forms of D17 and W1. They need scripted tests, which no new fault can change. |
| `CapacityPlacementTest` | The original condition is back unchanged. As an expected failure it guards nothing, so the only enforced limit is the relaxed one of 0.1 s, which known issue D25 states. |
| `RandomCommandTest` | As strict. Version 7 is the lowest unknown one. |
| `PipelineIT#workerAndDrainHaveOnlyTheRightsOfTheWorkersToken` | As strict. All assertions stay, and the longer session timeout only covers the blocked loop. If the commit completes before `whenComplete` is registered, the callback runs on the test's thread and the outputs are sent. The test then fails, so this race cannot cause a false pass. |
