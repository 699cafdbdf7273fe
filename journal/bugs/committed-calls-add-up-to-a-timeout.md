# Calls that had succeeded added up to a reconnect timeout

**Who found it.** A run of the tests with injected delays failed `BrokenCommitTest.ServerCrashInsideTheBatch` twice. The cause was a guess from reading, and a new test confirmed it.

**How it showed.** Consecutive calls each lost the reply of their commit, found that it had committed, and succeeded. After the reconnect timeout, one of them failed with `a request has failed for the whole reconnect timeout`.

**Cause.** `RetryTimer` detects a path that drops large packets, so only a reply to a request of similar size counts as progress. A commit whose reply is lost is resolved by small requests, and is never repeated.

**Fix.** A transaction reports progress when a broken commit turns out to have committed. Clearing the timer at each new epoch would have needed no new call, but a request that crashes its server would then be repeated without end.

**Test.** `LostReplyTest.CallsThatHaveCommittedDoNotAddUpToATimeout`.
