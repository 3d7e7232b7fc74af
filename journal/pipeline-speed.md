# The speed of pipelines

A commit with outputs starts its Raft round within 4 ms instead of 20 ms. At 50,000 records/s, that lowered the median from input to output from 37 to 16 ms. `bin/measure-pipelines` repeats the measurement.
