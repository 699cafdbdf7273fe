# A batch that was never sent fenced its host

Found by reading the code. Any error of a writing batch other than a timeout ended the incarnation, and with it the host's locks, since the outcome counted as unknown.

The first guess was that EMFILE takes this path. It does not: a socket that cannot be opened is an outage. A range outside the pool does, and damaged metadata can produce one.
A remote pool checks all ranges before it sends anything, so that error is now returned as it is. A mapped pool may have executed a prefix, and still fences.
A batch beyond the size limits, which gives E2BIG, is not sent either, and is now treated alike. No call is known to build one.

Test: `UnsentBatchTest.InvalidRangeDoesNotFenceTheHost`.
