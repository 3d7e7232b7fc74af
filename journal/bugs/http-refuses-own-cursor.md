# HTTP refused a cursor above 64 KiB

**Found by** a model that read the code. A cursor travels in the URL or in `Last-Event-ID`, and either was limited to 64 KiB. A cursor with several thousand intervals therefore got `MALFORMED_REQUEST`, against H5 and H6.

**Fix.** The request line and the headers may each have 4 MiB, which holds two cursors of 65,536 intervals at 27 characters each. The first fix allowed 1 MiB. The budget of 32 MiB for all heads is unchanged.

**Test.** `HttpServerTest.acceptsAHeadWithALargeCursor` and `acceptsAHeadWithTheLargestCursorOfAConsumer`.

**Cost.** Fewer connections can fill the budget for heads, and so close idle ones. A JSON body, as of a split or merge, is still limited to 1 MiB.
