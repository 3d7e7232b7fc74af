# The parts of a Flink HybridSource shared their start

Found by an independent model tester, in the unreleased fix that keeps a job's start across restarts.

## How it showed

The second Rangelog source of a `HybridSource` failed with `CURSOR_WRONG_TOPIC`. With one topic, it would have repeated the first source's records.

## Cause

`InitialCursors` was keyed by the job and the operator, which both sources share.

## Fix

Each built source has a random ID, which is part of that key.

## Tests

A test of two parts showed it. A `HybridSource` is [now refused](flink-hybrid-source-skips-records.md), so the test of that refusal has replaced it.
