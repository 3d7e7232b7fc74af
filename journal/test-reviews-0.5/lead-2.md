# Tests that went with the redirects of congested brokers

| Test | Change | Reason |
|---|---|---|
| `CongestedBrokerTest` | Deleted | It was added with that [mechanism](../congested-brokers.md), which no release had. The outcome that it checked is an open problem again. |
| `cases/placement/unfinalized-brokers-exchange-consumers` | Deleted | It counted those redirects by their metric. |
| `cases/placement/healthy-leader-redirects-to-slow-followers` | It no longer prints that metric. | Its verdict is unchanged. |

# Tests that changed at the integration

An independent model reviewer read these, and ran nothing. Its verdicts follow the table.

| Test | Change | Reason |
|---|---|---|
| `QuotaTest#onlyAClusterAdminLearns...` | It expects a third token. | The tests of lookups added that token, which has no isolation. |
| Upgrade seeds with a pipeline | After the faults, the operator declares destroyed brokers lost. | In seed 25900021, a broker was destroyed on the old release. The finalization rightly waited for it, so the pipeline could never run. The seed and the checker are unchanged. |
| `RollingUpgradeIT#upgradesRollsBack...` | The old release's refusal after the finalization may also be `unsupported block version 3`. The new release must then start on that directory, and all records are read with another broker killed. A new test requires the former message where no block exists. | Release 0.4.0 replays its log before it reads its membership, so a compressed block stops it first (D27). |

- **`QuotaTest`** is as strict as before.
- **The upgrade seeds with a pipeline** are slightly weaker: they no longer converge with an undeclared destroyed broker, even if the upgrade was already finalized. The declaration should be limited to unfinalized clusters.
- **`RollingUpgradeIT`** is stricter about the data, and weaker about the message. The unclear message is avoidable: 0.4.0 loads its checkpoint before the replay, and `EntryCodec` refuses newer entries by their version.
  The finalization could write such an entry. That is untested and not built, so D27 is an open bug, and the test should require a clear message again once it is fixed.
