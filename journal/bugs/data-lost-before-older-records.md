# `DATA_LOST` came before most of the surviving older records

An independent model tester found this (`reads/11`).

## How it showed

A topic of six streams had 120,000 records, and then an accepted loss on one stream. A reader got `DATA_LOST` after about
a fifth of them, although all were older than the time that the error names.

## Cause

`LossTracker` waited only for keys that were on their way to a lost run. Keys of other streams could be far behind.

## Fix

The error now also waits until every other key has reached the loss's end, or the consumer's end. A quiet key's position
never gets that far by itself, so a consumer without an end asks for the topic's present end once, and takes that as the limit for such keys.

The first attempt waited only for the loss's start, and `reads/11` still failed: the start is the lost stream's last surviving
block, and other streams had taken most of their records between that and the failure.

## Test

`LossOrderTest` and `LossTrackerTest#errorWaitsUntilOtherKeysHavePassedTheEndOfTheLoss`.

## Cost

While other keys of the consumer are unavailable, the error waits for them, and so do the later records of the keys that
have reached the loss.
