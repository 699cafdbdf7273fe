# An append stalls beside a truncating open (open)

**Who found it.** The recorded histories in CI, in 1 of 50 runs.

**How it showed.** An append, and every write behind it, took 5.2 s without a fault. Version 1.1.0 does the same, so this may be one of the unexplained stalls.

**Cause.** By reading: the kernel has placed the append at the old size, and the truncation then lowers the daemon's copy. `wait_for_earlier_parts()` takes the WRITE for a later part of a large append, and waits for `kPartTimeout`.

**Fix.** None was built. Accepting the superseded size as a first part would reorder a large append whose second part happens to start there. Reading the call's length from its thread would tell the two apart.

**Test.** `tests/regressions/mount/append_stalls_beside_truncating_open.py`, an expected failure. The checker of the histories excuses it by name.
