# A lock outlived a `close` whose thread was descheduled

**Who found it.** Running the regression scripts with [descheduled threads](../testing/descheduled-threads.md).

**How it showed.** In `flock_on_sealed_file_outlives_close.py`, 2 of 5,000 non-blocking requests were refused after the holder's last `close` had returned.
A further run showed it for an unsealed file, with a refusal after 0.39 s.

**Cause.** Each FLUSH marks the handle's locks as closing, and a conflicting request waits up to 2 s for a marked lock. But the daemon removed the mark
after 250 to 500 ms without a RELEASE, which only means another descriptor if no thread was delayed for that long.

**Fix.** The mark lasts for the whole wait of 2 s.

**Test.** `LockTest.LockOfAClosingHandleIsRefusedOnlyAfterTheWholeWait`. A signal cannot stop a thread between its FLUSH and its RELEASE, so the test closes a duplicate.

**Cost.** After a `close` that is not the last, as in a child's `execve`, a true conflict is reported up to 2 s later instead of 0.5 s.

**Limit.** A delay above 2 s still gives the refusal. FLUSH does not say whether a `close` is the last.
