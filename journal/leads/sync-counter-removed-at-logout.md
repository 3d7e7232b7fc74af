# Can systemd's RemoveIPC break a promise?

The lead L14 says that it deletes the sync counter of a broker that runs as an ordinary user. It was settled by reading, without a change of code.

A running broker keeps its mapping. The next process finds no counter, exactly as after a reboot, and starts a new lineage, whose earlier contents count only
as a lower bound. That is safe, and the shared cases simulate reboots by this very deletion. The price is a reboot's wait, if another replica is missing.

The documented user is a system user, which `RemoveIPC` spares, and `docs/operate/lost-disks.md` now says why. A broker could create the file again, but not while it is stopped.
