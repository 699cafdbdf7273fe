# A rename among moved directories gives ESTALE (open)

**Who found it.** The recorded histories in CI, in 2 of 50 runs.

**How it showed.** One thread that moves four directories into each other through three hosts gets ESTALE. Version 1.1.0 does too.

**Cause.** Not confirmed. The kernel repeats a rename once, and [the alias for that repetition](bug-rename-of-moved-directories-gives-estale.md) probably does not cover every way in which its tree can be out of date.

**Fix.** None was tried.

**Test.** `tests/regressions/mount/rename_among_moved_directories_gives_estale.py`, an expected failure. The checker of the histories excuses it by name.
