# A read with an end finished without `DATA_LOST` after a restore

An independent model tester found this. A read had 99 records left, continued on a restored cluster, and reported its end at once. It takes a cursor above the lost run, as after a clock step or from a source that kept running.

## Cause

A position of an earlier history falls to one position inside the lost run. The read's cursor and its end both fell there, so the read was empty, and never reached the loss.

## Fix

An end that falls stays one position above that (`TopicCursor.rebaseEndOnto`). The lost run extends a second further, so the read gets the error and no later record. It is at its end once it resumes.

## Test

`LossReportTest#boundedReadAboveTheEndOfALostRunIsTold` fails without the fix.

## Cost

A finished read that is started again with such a cursor also gets the error. It had read lost records. The fix is in the Java client, which the HTTP API and Flink use.
