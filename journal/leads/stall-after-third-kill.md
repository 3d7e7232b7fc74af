# Sends stalled after the third kill in a row

An independent model tester killed and wiped the three replicas of a stream one after another, each as soon as the topic's description no longer listed the previous one. After the third kill, sends stalled for 40 s, until the script's timeout.

**Runs.** The same steps on nine brokers at commit df30f5c0, without a pause before each kill, stalled in three of four runs. Two of them were watched for 120 s.

**Cause.** The second broker is a follower, so a handoff replaces it. The description lists the new replicas from the seal on, but the old stream stays open until its end marker, up to 500 ms later.
The third kill hit its leader before it was closed. That stream had then lost two of its three disks, and the remaining copy cannot prove which records were committed.

**Result.** It is no bug, but the documented wait after the loss of two disks. The log named the stream and both brokers after 5 s. In the one run that asked, health listed the keys as unavailable,
and sends succeeded again after its `commandsIfLost`. `topic describe` does not show that a broker may stop; `broker safe-to-stop` is the check for that, and was not run in this window.
