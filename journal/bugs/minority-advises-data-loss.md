# Brokers that were cut off advised a data loss for healthy brokers

**Found** in a rack cut on 90 machines: the brokers of that rack logged `declare-lost N --accept-data-loss` 715 times, for brokers that served on the other side. Following that advice forks the cluster.
Separately, health could name a running broker because of its earlier disk. The command did not say so, and a repetition while that broker was paused retired its present disk.

**Fix.** `WaitAdvice` completes every wait before a log, a metric or a report shows it. If at most half of the brokers are reachable, the text says so and has no command.
Otherwise the command has `--disk`, which limits both the retirement and the acceptance. `declare-lost` itself still works in a minority, because a majority's disks can really be lost.

**What failed first.** With 60 brokers, a ballot missed its voters before gossip had reported most of the other side, so 2 of 5 simulated cuts still logged the command once. The first log line of an outage now comes 5 to 10 s after its start.
The metric can still show a command in those first seconds. Using the registry's leader as the sign of a majority was rejected: three lost disks of 90 can stop that group, and need the advice.

The first rule also counted only registered disks as reachable. The schedule `two_replaced_disks` then showed no command, although both new brokers ran. Any process that has sent a frame within 2 s now counts.

**Cost.** The last of three brokers proposes no command, also if the other two are destroyed. It still names them, and refers to the runbook.

**Tests.** `LossAdviceTest`.
