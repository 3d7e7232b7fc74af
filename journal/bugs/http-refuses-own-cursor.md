# HTTP refused a cursor above 64 KiB

**Found by** a model that read the code. A cursor travels in the URL or in `Last-Event-ID`, and either was limited to 64 KiB. A cursor with several thousand intervals therefore got `MALFORMED_REQUEST`, against H5 and H6.

**Fix.** The request line and the headers may each have 1 MiB. The budget of 32 MiB for all heads is unchanged.

**Test.** `HttpServerTest.acceptsAHeadWithALargeCursor`.

**Cost.** Fewer connections can fill the budget for heads, and so close idle ones. The 65,536 intervals that a consumer may have fit at 16 characters each. An interval can take up to 27, and `cursor` and `end` share the request line.
`HttpServerTest#acceptsAHeadWithTheLargestCursorOfAConsumer` is expected to fail.
