# The Python and TypeScript clients changed bad arguments silently

An independent model tester found this (`http/11`, and the leads of `http`).

**How it showed.** Python truncated a fractional sequence, so new records were dropped as duplicates. An `async def` callback committed its batch and wrote nothing. TypeScript replaced unpaired surrogates, so two keys could become one.

**Cause.** Formatting and encoding converted what they could not represent, and nobody looked at a callback's result.

**Fix.** Each is a `TypeError`. A callback that returns a coroutine or a generator rolls its transaction back, and the same check covers `on_data_lost`. Python's `send` now adds and numbers a line in one step, so that an interrupt cannot shift later outcomes; that has no test.

**Test.** `test_sequence_that_is_no_integer_is_refused`, `test_callback_whose_body_does_not_run_commits_nothing`, and TypeScript's "a key that has no exact encoding is refused".

**Cost.** A TypeScript program that sent such strings now gets an error.

An independent model tester later found that Python stored the header name `b"type"` as the text `b'type'` (`recheck-http/06`). A name that is no `str` is now a `TypeError` too: `test_header_name_that_is_no_string_is_refused`.
