# A timeout named a dead broker instead of the reason for the wait

`topic delete` waits for destroyed disks, and its timeout should say so. It reported only the last attempt's error. If that attempt went to a dead
broker, the message was "no response from broker1:7400". The bug was old, and showed in two seeds of `TopicDeletionTest` when other changes shifted
their schedules. `ControlClient` now also reports the last refusal that a broker sent.
