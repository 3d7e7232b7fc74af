# `helm upgrade` stopped a second broker while one was down, and pods that were added again never served

An independent model tester found both (`contracts/14` and `upgrade/04`).

**How it showed.** With `parcels-0` unready, a real controller deleted `parcels-2` at once. A broker that was added with the ID of a decommissioned one stayed unready.

**Cause.** A rolling update of parallel pods waits only for higher ordinals, and ignores the disruption budget. The chart takes each ID from the pod's index, and a mode outlasts a new disk.

**Fix.** The StatefulSet uses `OnDelete`, and `packaging/helm/replace-pods` evicts the outdated pods, so the budget decides. The procedure for adding brokers now has the missing step, `broker activate`.
The broker's behavior is unchanged there: the runbook promises that a mode outlasts a new disk, and a pod that is recreated during its removal must not take data again.

**Tests.** `ChartTest.test_leaves_replacements_to_evictions`. `cases/contracts/helm-upgrade-stops-a-second-broker/verify` runs the script against an API server and the controllers of Kubernetes 1.34, without a kubelet.
`cases/upgrade/readded-pods-stay-decommissioned/verify` follows the procedure with processes.

**Cost.** An upgrade takes a second command. Server-side apply cannot remove the default `rollingUpdate` of the earlier chart, so Helm 4 needs `--server-side=false` for that upgrade.

**Rejected.** `OrderedReady` would never start the second pod, because no broker is ready alone. A `partition` recreates evicted pods at the old revision.
