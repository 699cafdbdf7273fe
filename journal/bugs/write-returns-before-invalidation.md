# A write returned before its invalidation during a server's pause

**Who found it.** A review of [the mount's timeouts](../mount/mount-timeouts.md).

**How it showed.** A write waits for the invalidation of its pages, which can wait for a READ. If the server paused for 1 s just after the
commit, the write returned while a page still had the old bytes.

**Cause.** `kRangeTimeout` counted the pause.

**Fix.** The wait uses a `DeadlockTimer`.

**Test.** `WriteRaceTest.WaitForTheInvalidationOutlastsAPausedServer`. Without the fix it fails on Linux 6.1. Its first version, with a shared
mapping, passed without the fix on 6.12 and 7.3, probably because those kernels invalidate the range again after the reply.

**Cost.** Such a write lasts as long as the pause, up to the reconnect timeout.
