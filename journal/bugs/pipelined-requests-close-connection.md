# 300 pipelined HTTP requests closed their connection without an error

**Found by** an independent model tester, who saw it once (lead L23).

**Cause.** Netty's `HttpServerCodec` throws above 128 unanswered requests, and one read can hold more.

**Fix.** That limit is off. The broker's budget for heads already bounds pipelined requests, and the connection is not read while any wait.

**Test.** `HttpServerTest.answersMorePipelinedRequestsThanTheCodecAllowsByDefault`.

**Cost.** None. A connection is still closed if the budget has no room for its requests.
