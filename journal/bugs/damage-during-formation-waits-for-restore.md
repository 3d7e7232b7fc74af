# A cluster that was damaged while it formed waits for `cluster restore`

**Found by** the simulator, in seed 28504167, which fails at commit `5fefe94b`. It is open, and has no scripted test.

**How it shows.** Two founders get truncated files and flipped bits again and again, from the first second on, while the third is isolated. After the faults, brokers 2 and 3 never serve. The registry waits for `cluster restore`, although nothing was restored.

**Cause.** It is not diagnosed. The logs show that the damaged disks count as rolled back, and a cluster whose remaining disks are all rolled back waits for that command. The simulated operator does not run it.
