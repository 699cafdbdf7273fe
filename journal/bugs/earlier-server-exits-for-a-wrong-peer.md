# The earlier of two disagreeing servers exited

**Who found it.** `ReplicaCommandTest.WrongPeerIsNamed` failed once, with random stalls of single threads.

**How it showed.** A server with another token started. The running server exited instead of the new one.

**Cause.** A server counts as the earlier one if it has found its peer absent. The maintenance thread sampled the link's latest result every 20 ms, and could miss that.
With a sleep of 300 ms before each maintenance step, the test failed 6 of 6 runs.

**Fix.** The link records the absence when the request fails, before it logs the error. With the same sleep, 6 of 6 runs passed.

**Test.** `ReplicaCommandTest.WrongPeerIsNamed`, which needs that sleep to fail without the fix.
