# The span of `DATA_LOST` started after the first lost record

An independent model tester found this (`seeds/06`). A rebuild left two gaps with a surviving stream between them. A cursor in or above the second got one error, whose span omitted the first.

## Cause

The client extends a span backwards only over adjacent lost runs. It also skips later adjacent runs with the same error, without looking at their spans.

## Fix

`RebuildLosses` stores, for each key's last lost run, the start of that key's first loss in this rebuild. That includes truncations which no cursor has been told of yet, and excludes the losses of earlier incidents.
It uses the list of unproven tails, so the snapshot has no new field. `LossSpans` passes a span's start on to the adjacent runs before it. All of this reaches released clients as `loss_start_position`.

For a rebuild before feature version 0.4, also one that 0.3.0 ran, the span starts at the first lost run that the topic had then. That can be earlier than needed, but never later.

## Test

`LossReportTest#spanOfARebuildIncludesTheGapBeforeASurvivingStream` uses an accepted loss, at both feature versions, because a restore no longer adopts later streams.
`DataLossTest#spanIncludesThatOfTheAdjacentLostRunWhichTheSameErrorSkips` covers the adjacent runs, and `LossReportTest#spanOfASecondRestoreOmitsTheFirst` guards the other side.

## Cost

A span includes the surviving records between its gaps. Their resends are duplicates.
