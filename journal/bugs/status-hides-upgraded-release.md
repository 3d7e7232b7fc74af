# `cluster status` showed upgraded brokers as release 0.3

**Found by** an independent model tester.

**How it showed.** With two of three brokers upgraded, the status through the third showed `0.3` three times, so a rollback could seem complete.

**Cause.** A broker clamps a peer's gossiped release to its own.

**Fix.** If no broker is reported at the command's own release, the answer came from an older broker, and the command asks each live broker about itself. The HTTP API and the command of 0.3.0 cannot be changed.

The first version failed the whole command if one broker refused the token, which another independent model tester found. Any error now leaves that broker's release unknown.

**Test.** `RollingUpgradeIT` and `BrokerStatusesTest`.

**Cost.** One request per broker in that case, and 3 s if one does not answer. Its release is then `unknown`.
