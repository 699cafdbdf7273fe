# poolfs run: fails on sealed files during outage

**Who found it.** Independent testing of the clients.

**How it showed.** In an outage, lookups of sealed files hung or gave EIO under `poolfs run`, while the kernel answered them from its cache.

**Cause.** The daemon waited for the pool, and passed EIO on.

**Fix.** EIO falls back, and so does a call without an answer after 100 ms. Both routes give the same result, so the timeout decides only the speed. Falling back at EIO alone was rejected: with `--reconnect-timeout never` the call would still hang.
A path that starts in a sealed directory is not served, since connecting can need the root's attributes. That is a precaution: the script passes without it.

**Wrong guess.** The first script hung with and without the fix. It killed the server before Python had finished its imports, which search the working directory.

**Test.** `tests/regressions/connectors/run_fails_on_sealed_files_during_outage.py`, `CallAfterATimeoutDoesNotGetTheEarlierResult`.
