# `mount` hung with descriptors 0 to 2 closed

**Who found it.** Independent testing of the operator's tools.

**How it showed.** The command did not return.

**Cause.** The pipe to the parent got descriptors 0 and 1, and the daemon replaced its end with `/dev/null`.

**Fix.** None of its own: every command now reserves the closed standard streams at its start.

**Test.** `tests/regressions/operations/mount_hangs_without_standard_streams.py`.
