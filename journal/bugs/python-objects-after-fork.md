# Forked Python processes shared connections, or hung

An independent model tester found this (`field/01`, `field/06`, `trial/09`).

**How it showed.** Children of one client got each other's records and cursors. An inherited producer accepted sends, stored nothing, and blocked in `flush`.

**Cause.** `fork` copied the pooled sockets and the locks, but not the sender's and the heartbeats' threads.

**Fix.** Connections and locks are per process (`ProcessLocal`), also those of the PostgreSQL store. A producer or worker refuses every call in another process, and its `close` does nothing there. Restarting the producer's thread was rejected: a named producer's copy would reuse its sequences. A process is identified by its ID and a count of forks, because IDs are reused and C code forks without Python's hooks.

**Test.** `test_fork.py`.

**Cost.** One `getpid` call per send and per request.
