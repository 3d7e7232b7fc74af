# A failed reload was never repeated, and one host name could take all resolver threads

An independent model tester reported both as lead L25, from reading the code. Neither was shown on real processes.

**Reload.** `FileWatcher` loaded each version of the files once. A renewed certificate that was not valid yet, by the broker's clock, was
thus never used, and the old one expired. A failed load is now repeated, at least every 10 s, and logged once.
`FileWatcherTest` shows it.

**Resolver.** Each connection resolved its host name on a thread of its own, up to 256. Links redial every few seconds, so one name
whose lookup never returned would in time take all threads, and connections to other names would fail. `HostResolver` now lets all
connections to one name share its running lookup. `HostResolverTest` shows it.

**Cost.** An invalid certificate or tokens file is parsed every 10 s until it is replaced.
