# A racing `rmdir` or `rename` made a live directory look empty (fixed, except in two cases)

**Who found it.** Independent testing of the mount. The last release has it too.

**How it showed.** One host had `current` open and repeated `rmdir("current")`. Another renamed it to `archive` and created an empty `current`.
Within 300 rounds, the descriptor listed nothing and refused to create files, for good. With `rename("staging", "current")` in place of `rmdir`, it took 3 rounds.

**Cause.** RMDIR and RENAME acted on whatever the name had by then. After their success, the kernel sets `S_DEAD` on the directory that it had looked up.

**Fix.** The transaction requires that the name still has the directory of the thread's latest LOOKUP, and otherwise fails with ESTALE. The kernel then repeats the call with new lookups.

**What remains.** The kernel repeats a call only once, and a valid call must not fail. So the daemon sets no condition where the repetition may be used up:

- The thread has had an ESTALE or a directory move that the kernel may have refused, and no request has ended a path resolution since. The bug then takes a second race, in the same call or the next.
- The caller is outside the daemon's PID namespace. All such callers have one thread ID, so the daemon knows neither the call's LOOKUP nor its attempt. One race still suffices there.

Opening the directory again by its path gives a working descriptor. Not tried: answering the repetition's LOOKUP with an alias, which the kernel may mark without harm.
An alias makes the kernel drop its entry for the name, which detaches the mounts below it.

**Tests.** `tests/regressions/mount/racing_removal_empties_moved_directory.py`. `tests/regressions/load/other_pid_namespace_rename_empties_moved_directory.py` is an expected failure.

**Cost.** A call that loses the race runs twice. A rename that replaces a directory also invalidates the guard of the target's name, as any rename with a condition does.

**The fix's own bug.** Independent testing found that its ESTALE marked the thread as repeating a call for 2 s, in which every moved directory got an alias that hid the mounts below it. That now ends with the repeated call: `mount/racing_rename_hides_submount_of_moved_directory`.

**Also open.** After an ESTALE of a call that the kernel does not repeat, such as `fstat`, the thread's next call still gets such an alias. That is older than this fix, and `mount/call_after_estale_hides_submount_of_moved_directory` is the expected failure.
If the rename's source has moved earlier, the daemon takes that move for a refused one and skips the check. No fix was tried, and `mount/racing_rename_of_moved_source_empties_directory` is the expected failure.
