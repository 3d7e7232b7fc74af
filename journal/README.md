# Journal

One file per design decision: the problem, the options with their numbers, what failed, and the
choice. Current figures are in [docs/testing/performance.md](../docs/testing/performance.md).

## Still far from the roofline

[Where the time goes](where-the-time-goes.md) compares the main job, an overload and a power loss on 90 brokers with their limits.
These entries say what still limits a path: [ninety brokers](ninety-brokers.md), [many topics](cost-per-block.md), [records per core](commit-cycle.md), [a broker's rate](broker-throughput.md), [fan-out](fan-out.md) and [replay](replay.md).

## Bugs

Each file in `bugs/` describes one bug: who found it, how it showed, its cause, its fix and its test. Names such as `reads/01` and `K7`
identify the testers' scripts and findings. Each file in `leads/` settles suspicions. The scripts of open bugs, and of some fixed ones, are in [cases](../cases/README.md).
Reviews for [0.2.0](test-reviews-correctness.md) and [0.4.0](test-reviews-0.4.md) cover the tests that those fixes changed, and [a measurement](correctness-costs.md) what they cost.

## Decisions

| Area | Entries |
|---|---|
| Seals and metadata | [seal-protocol](seal-protocol.md), [retention](retention.md), [topic-deletion](topic-deletion.md), [placement](placement.md), [placement-planner](placement-planner.md), [planner-stability](planner-stability.md), [replica-sets](replica-sets.md), [stored-replica-sets](stored-replica-sets.md), [pushed-routes](pushed-routes.md), [fast-start](fast-start.md), [stream-rolls](stream-rolls.md), [promised-end](promised-end.md), [handoff-scheduler](handoff-scheduler.md), [utilization](utilization.md), [saturated-leaders](saturated-leaders.md), [repair-pacing](repair-pacing.md), [failover-timelines](failover-timelines.md), [rack-cut-trace](rack-cut-trace.md) |
| Cluster | [raft](raft.md), [rolling-upgrades](rolling-upgrades.md), [swim](swim.md), [cluster-formation](cluster-formation.md), [old-disk-detection](old-disk-detection.md), [accepted-data-loss](accepted-data-loss.md), [declared-restore](declared-restore.md), [lost-runs](lost-runs.md), [partial-partitions](partial-partitions.md), [overload](overload.md), [admission](admission.md), [maintenance](maintenance.md), [switches](switches.md) |
| Order and deduplication | [send-order](send-order.md), [client-send-order](client-send-order.md), [client-queues](client-queues.md), [produce-header](produce-header.md), [producer-state](producer-state.md), [flat-producer-table](flat-producer-table.md), [producer-id-expiry](producer-id-expiry.md), [handoff-pause](handoff-pause.md), [cursor-format](cursor-format.md) |
| Storage | [archive-format](archive-format.md), [archive-tiering](archive-tiering.md), [continuous-backup](continuous-backup.md), [storage](storage.md), [write-once](write-once.md), [scattered-damage](scattered-damage.md), [shared-and-unsynced-files](shared-and-unsynced-files.md) |
| Resource budgets | [memory-budgets](memory-budgets.md), [http-capacity](http-capacity.md), [quotas](quotas.md), [disk-budget](disk-budget.md), [topic-budgets](topic-budgets.md), [closed-stream-memory](closed-stream-memory.md), [socket-budget](socket-budget.md) |
| Data path speed | [data-plane-memory](data-plane-memory.md), [flush-policy](flush-policy.md), [commit-cycle](commit-cycle.md), [forwarding](forwarding.md), [grid-model](grid-model.md), [one-link](one-link.md), [producer-paths](producer-paths.md), [many-clients](many-clients.md), [jvm](jvm.md), [network-runtime](network-runtime.md), [io-loops](io-loops.md), [broker-throughput](broker-throughput.md), [io-uring](io-uring.md), [compression](compression.md), [compressed-blocks](compressed-blocks.md), [key-lookups](key-lookups.md), [delivery-relay](delivery-relay.md) |
| Targets | [roofline](roofline.md), [surge-latency](surge-latency.md), [latency](latency.md), [throughput](throughput.md), [range-count](range-count.md), [replay](replay.md), [chunk-cache](chunk-cache.md), [scale-costs](scale-costs.md), [fan-out](fan-out.md), [delivery-cost](delivery-cost.md), [cost-per-block](cost-per-block.md), [ninety-brokers](ninety-brokers.md), [fleet-0.5](fleet-0.5.md), [pacing-sweep](pacing-sweep.md), [congested-brokers](congested-brokers.md), [cpu-quota](cpu-quota.md), [rack-cut-handoffs](rack-cut-handoffs.md) |
| Services | [http-exactly-once](http-exactly-once.md), [http-record-encoding](http-record-encoding.md), [flink-source](flink-source.md), [kafka-listener](kafka-listener.md), [consumer-groups](consumer-groups.md), [group-rebalancing](group-rebalancing.md), [pipeline-outbox](pipeline-outbox.md), [pipeline-speed](pipeline-speed.md), [replica-selection](replica-selection.md), [header-filters](header-filters.md), [group-polls](group-polls.md), [poison-records](poison-records.md), [sql-checkpoints](sql-checkpoints.md), [http-gateway](http-gateway.md), [security](security.md) |
| Evidence | [simulation](simulation.md), [widened-simulation](widened-simulation.md), [loss-simulation](loss-simulation.md), [simulated-cpu](simulated-cpu.md), [lineage-models](lineage-models.md), [failure-cases](failure-cases.md), [real-process-faults](real-process-faults.md), [audit](audit.md), [history-check-0.5](history-check-0.5.md), [test-reviews](test-reviews.md), [test-reviews-lineages](test-reviews-lineages.md), [test-reviews-0.3](test-reviews-0.3.md), [delivery-checker](delivery-checker.md), [distributed-benchmark](distributed-benchmark.md), [kafka-comparison](kafka-comparison.md) |
| Tools | [containers](containers.md), [readiness](readiness.md), [measuring-lag](measuring-lag.md), [command-line](command-line.md), [client-artifact](client-artifact.md), [delay-diagnosis](delay-diagnosis.md), [runbook-rehearsal](runbook-rehearsal.md) |

## Runs

`runs/` keeps the measurements with their commits: [release 0.3.0](runs/release-0.3.0.md), [one machine](runs/one-machine.md), with the [baseline](runs/one-machine.md#baseline), [ninety brokers](runs/ninety-brokers.md),
[costs at scale](runs/scale-costs.md), [single features](runs/features.md), and [the audit and the simulator](runs/correctness.md).

## Details

`details/` has what a contributor may need, and a user of the manual does not.

| Subject | Pages |
|---|---|
| Exact rules | [protocols](details/protocol-rules.md), [accepted losses](details/loss-rules.md), [health](details/health-rules.md), [memory bounds](details/memory-bounds.md) |
| Tests | [per promise](details/promise-tests.md), [simulator](details/simulator.md), [audit](details/audit-checks.md), [models and fuzzing](details/models-and-fuzzing.md) |
| History | [releases](details/releases.md) |
