# `latest()` accepted another topic's end cursor

An independent model tester saw this (the lead L12).

`StartResolver` checked the cursor of `withEnd` in a step that a start at `latest()` skips, and with a rule of its own, which
gave `CURSOR_WRONG_TOPIC` for a deleted topic of the same name. One check now serves the start and the end, and runs before either is
used. The test is `EndCursorTest`. The fix has no cost.
