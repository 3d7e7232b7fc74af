# The lag alert went silent when the group metrics were missing

An independent model tester found this (`trial/06`).

**How it showed.** Without the one broker of the job `rangelog-groups`, no lag was known, and no alert fired.

**Cause.** The rules tested `up` only for the other job.

**Fix.** `RangelogGroupMetricsMissing` fires after five minutes without a successful scrape.

**Test.** `packaging/tests/alert_tests.yml`.

**Cost.** A Prometheus without that job now gets this alert.
