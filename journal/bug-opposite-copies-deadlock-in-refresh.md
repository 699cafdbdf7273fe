# Two opposite copies can wait for each other (open)

**Who found it.** Independent testing of the mount's fixes. b65b642 does not have it.

**How it shows.** After another host truncates two files, simultaneous copies between them in both directions wait for 60 s, and give ESTALE.

**Cause.** Each refreshes its source, which is the other's target. The kernel [drops a target's attributes](bug-copy-within-one-file-gives-estale.md).

**Attempt.** The refresh got a timeout of 2 s, after which the copy went on with invalidated pages. That was not kept: the script has hit
the race only once, so no run showed that the change works.

**Test.** `tests/regressions/mount/opposite_copies_deadlock_in_refresh.py`, an expected failure that usually misses its race.
