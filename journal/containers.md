# The container image, the Helm chart and the monitoring files

**Problem.** There was no supported way to run in containers, and a container without a persistent state directory turned plain restarts into
accepted losses.

| Decision | Chosen | Rejected, by reasoning |
|---|---|---|
| Base image | None: a `jlink` runtime, and the build machine's C library and `bash`. The tested image is the shipped one, and it uses the same launcher. | A vendor's JRE image, which the tests could not pull |
| Racks | One StatefulSet. The rack is the zone label that a pod inherits from its node since Kubernetes 1.35 (KEP-4742). A blank rack is refused. | One StatefulSet per zone. They would roll at the same time, and stop one broker in each rack. An init container that reads its node needs a cluster-wide right. |
| Drain before a stop | SIGTERM, on which the broker already moves its work away | `broker drain` in `preStop`. It needs a `cluster-admin` token in every pod, and an `activate` after the restart that would undo an operator's own drain. |
| `/dev/shm` | An `emptyDir` in memory, which survives a container's crash | A `hostPath`, which restricted namespaces forbid |
| Forming the cluster | A manual `cluster init` | A hook, which would form a second cluster on empty volumes |
| Security | The chart refuses to render without secrets, unless `security.insecure` is set. | |

Java caches a resolved address for 30 s, and a replaced pod keeps its name. The image therefore sets that time to 1 s. The test was not run without
that setting.

`packaging/tests/pods.py` stands in for the kubelet. It takes the arguments, variables, user, mounts and probes from the rendered
StatefulSet, so a mistake in those fails the test. Scheduling, services and the disruption budget are only rendered.

Three brokers also ran once in memory cgroups of 768, 1,024 and 2,048 MiB, with default settings. They took 4 M records at full speed, and then served 24 event streams and two consumers.
None was killed, and their peak resident sizes were 642, 838 and 945 MiB. A broker in a cgroup of 512 MiB refused to start.

conda-forge's Prometheus has no `promtool`, and installing Debian's package starts a service, so `bin/install-tools` extracts the latter. Its
binary defaults to `/etc/prometheus/prometheus.yml`, which failed the first run of the test. The dashboard's queries run against that Prometheus, but
no Grafana has rendered it.
