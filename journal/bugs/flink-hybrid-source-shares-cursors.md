# The parts of a Flink HybridSource shared their start

Found by an independent model tester, in the unreleased fix that keeps a job's start across restarts.

## How it showed

The second Rangelog source of a `HybridSource` failed with `CURSOR_WRONG_TOPIC`. With one topic, it would have repeated the first source's records.

## Cause

`InitialCursors` was keyed by the job and the operator, which both sources share.

## Fix

Each built source has a random ID, which is part of that key.

## Tests

`RangelogSourceIT.eachPartOfAHybridSourceHasItsOwnStart`.

## Cost

A bounded source reports itself as unbounded, so that Flink refuses its `BATCH` mode. A `HybridSource` therefore needs the form of `addSource` with an explicit boundedness.
A factory that builds a new source at each call gets a new start after a global restart before the first checkpoint.
