# Brokers took an empty mount point, their own disk or a copy for the archive

Independent model testers found this (`tiering/01`, `trial/01`, `runtime/07`, `field/08`, `tiering/06`, `backup/08`).

**How it showed.** A broker without its mount that was alone for 5 s uploaded all history to its own disk, and the cluster deleted every local copy. A new broker wrote the backup into its
mount point at health `ok`. Brokers on a store and on its copy split the history. A brief unmount counted as the loss of the backup.

**Cause.** Four checks decided whether a store was the right one. The probe counted only brokers that seemed alive, and only markers that a copy has too. Backup writes accepted any marker, also the
broker's own. Uploads tested after writing, and listings and deletions not at all. The uploader's own read-back made an upload count.

**Fix.**

- `ArchiveProbe` counts the registered brokers. At each start and every 15 to 30 s, a broker writes a marker of a round above all that it knows, and asks for that round in its gossip.
  The store is proven once it has such a marker of a majority. A copy cannot have them.
- Every request passes through `GuardedObjectStore`. A put, a listing, a deletion and the conclusion that an object is missing need the probe's verdict, and find the probed marker before and after the call.
- A broker creates its permanent marker in an empty store only if it has heard from a majority, and no broker has used a store.
- An upload is committed only after another broker has read it. A release needs the checks of two brokers, so one is not the uploader, also for uploads of 0.3.0.
- `cluster restore --from` repeats a step that has timed out or found the new cluster's store unproven.
- No stream is released while a running broker sees the old markers but not the new ones.

**Tests.** `SharedStoreTest`, `RoundMarkerFuzzTest`. The simulated store now has a view per broker, and random runs with three or more running brokers show one of them an empty, copied or hung store.

**Cost.** An archived byte is read four times instead of twice. Each put and listing takes two more small reads. Each round takes one put, one deletion and a few listings per broker. A restarted broker
uses the store about a second later. The backup stops while half of the registered brokers are down, and a shard's backup stops while its coordinator or a leader has no proven store. A store that refuses deletions
accumulates the round markers. Gossip has four new fields, which 0.3.0 ignores.

**Departures from design.md.** Listings are allowed with the old markers alone if the store refuses writes and no running broker has proven another one. Otherwise a drill with read-only credentials could not
finish its restore. An object of the backup is read by the coordinator before a point names it, which is no second broker if the coordinator wrote it.

**What remains.** A broker of 0.3.0 writes no round markers, so its permanent one counts during a rolling upgrade. A running broker whose mount changes to a copy that is younger than its latest round is noticed only
in the next round, after at most 40 s. Its uploads do not count meanwhile, but as a coordinator it counts its own points and deletions. A cluster of one broker cannot tell a complete copy from its store.
