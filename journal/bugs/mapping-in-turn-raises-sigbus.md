# Mapping in turn raised SIGBUS

**Who found it.** Independent testing of the mount.

**How it showed.** Two hosts locked, mapped, unmapped and unlocked in turn. With 3,500 unrelated files open on one, the other got SIGBUS.

**Cause.** The thread that yielded a mapping lock also updates every open file, and slows down to one round in 10 s. The other host waits 2 s.

**Fix.** Another thread polls only the files with a mapping lock, in one batch every 250 ms.

**Test.** `tests/regressions/mount/mapping_in_turn_raises_sigbus.py`.
