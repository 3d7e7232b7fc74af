# Tests that the work on failures changed

| Test | Change | Reason |
|---|---|---|
| `ConsumerPathTest#consumerBacksOffWhileTheClusterIsDown` | It ends with the brokers' return, and a delivery within 3 s. | The second independent review found that it passed if the consumer stopped trying. |
| `mutations/recovery-is-announced.patch` | Only its context | A line was added to the mutated branch. |
