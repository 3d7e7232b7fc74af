# The Python and TypeScript examples stopped for good after a restore

An independent test restored a loaded cluster. Iterating over a worker raised `DataLostError`, the process exited, and each restart got the same error, because only the worker that has
reported a loss continues after it. After 50 restarts, 80,228 of 150,696 rows were missing. The manual's snippets had the same loop.

Logging the loss and continuing by default would hide it from a service that must reconcile. `join_group` therefore takes `on_data_lost` (`onDataLost` in TypeScript), which the examples and snippets pass.

Test: `test_examples_continue_after_a_restore` in `clients/tests/test_examples.py`.
