# `expiresInSeconds` promised days for a record that the size limit deleted a second later

An independent model tester found this (`groups/03`).

`group describe` subtracted the record's age from the retention time, and never looked at `--retention-bytes`. The field says
how long the record is *certain* to stay, and new records can fill a size limit at any moment. With such a limit, it is now 0
whenever the group has an uncommitted record. An estimate from the recent rate was not used, since a burst would make it wrong.

The test is `RetentionAccountingTest#sizeLimitLeavesNoTimeForWhichAnUncommittedRecordIsCertainToStay`. The cost is that the
field is of no use for alerts on such topics, which should use `lagSeconds`.
