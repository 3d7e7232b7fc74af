# Tests that went with the redirects of congested brokers

| Test | Change | Reason |
|---|---|---|
| `CongestedBrokerTest` | Deleted | It was added with that [mechanism](../congested-brokers.md), which no release had. The outcome that it checked is an open problem again. |
| `cases/placement/unfinalized-brokers-exchange-consumers` | Deleted | It counted those redirects by their metric. |
| `cases/placement/healthy-leader-redirects-to-slow-followers` | It no longer prints that metric. | Its verdict is unchanged. |
