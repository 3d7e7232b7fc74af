# `declare-lost --accept-data-loss` exited with 0 while further disks were awaited

An independent model tester found this (`upgrade/Q58`). A script ran the command once for each lost broker, and resent. One command had retired only an earlier disk, so the loss was not applied, and 100 resends got `DUPLICATE`.

## Cause

Only a line on stderr told that result from success.

## Fix

The command exits with 3 if it names awaited brokers. The list could also be outdated, and name a broker whose loss was accepted already, which would now fail the last command of a script. `AcceptanceWait` keeps polling while it has only such entries.
It also does not succeed while history is unavailable without an awaited disk, because that may yet turn out to be a loss.
The first version asked gossip whether a broker runs. One that has just registered a new disk is briefly not alive, and the last command still exited with 3 in 20 of 150 seeds.

## Test

`LossAdviceTest#lastAcceptanceNamesNoBrokerThatRunsOnItsNewDisk` covers the outdated list. The wait for unavailable history has no test of its own.
`AcceptedDataLossIT` and `HttpDataLossIT` now require 3 from the first of two commands, and 0 from the last. The audit's `accept_losses` requires 3 exactly when brokers are named, and 0 from the last command.
Three cases required 0 from both commands. Their replacements have the same steps and verdicts: `known/data-lost-after-commit` for `interfaces/13`,
`restores/generation-after-accepted-loss` for `groups/13`, and `restores/billing-passes-accepted-loss` for `groups/14`.

## Cost

A script that stops at the first non-zero exit code must accept 3 from all but its last command.
