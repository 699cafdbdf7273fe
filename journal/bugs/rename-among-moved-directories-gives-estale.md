# A rename among moved directories gave ESTALE

**Who found it.** The recorded histories in CI, in 2 of 50 runs.

**How it showed.** One thread that moved four directories into each other through three hosts got ESTALE. Version 1.1.0 does too.

**Cause.** The kernel repeats a rename once, and [the repetition gets an alias](rename-of-moved-directories-gives-estale.md) for the thread's
latest unconfirmed move. A moved parent in the repetition's own path replaced that record, so the source was refused again.

**Fix.** Once such a record has been replaced, each move under the locks of the thread's next rename gets an alias.

**Failed attempt.** An alias whenever another move is still unconfirmed: the lookup of the source confirms its parent's move first.

**Test.** `tests/regressions/mount/rename_among_moved_directories_gives_estale.py`. The checker of the histories no longer excuses it.
