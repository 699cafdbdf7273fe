# A short `--reconnect-timeout` failed the mount

**Who found it.** Repeating `StoreThatUndoesATimedOutWriteBackIsSaved` on a loaded machine.

**How it showed.** In 1 of 6 runs, `poolfs mount --reconnect-timeout=3s` exited with "the server did not respond within the timeout".

**Cause.** A connection's stall timeout is half the reconnect timeout, so that it can be replaced in time. That also applied to the first connection, which nothing replaces.

**Fix.** The first connection gets at least the default 5 s. The wait for a replicated member's first primary is unchanged.

**Test.** `ReconnectionTest.ShortReconnectTimeoutDoesNotFailTheFirstConnection`. Its first version passed without the fix, since the proxy delayed only batches, and not the handshake.

**Cost.** With a short timeout, a mount of a silent server fails after 5 s instead of sooner.

**Wrong guess.** The test's failure had been attributed to a periodic write-back. See [the other tests](../testing/intermittent-tests.md).
