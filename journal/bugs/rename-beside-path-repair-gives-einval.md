# A valid rename of a directory rarely gave EINVAL

**Who found it.** Repeated runs of the script for [ESTALE among moved directories](rename-among-moved-directories-gives-estale.md), in 1 of 20.

**How it showed.** The rename of `/a` to `/d/a` gave EINVAL.

**Cause.** The background repair moved `d` below `a` in the kernel, from a result that another host had outdated since. In a trace, the rename's lookup of `d` was a revalidation that had begun before that move,
and so did not undo it. The kernel then refused the rename itself.

**Fix.** Replies that move one directory are [ordered](concurrent-directory-renames-give-estale.md). If a rename's paths had a move, and its source may still be above the target's parent in the kernel,
the source gets an alias, and the pool decides.

**Failed attempt.** The ordering alone: 1 of 40 runs still gave EINVAL.

**Test.** `tests/regressions/mount/rename_among_moved_directories_gives_estale.py`, which no longer excuses EINVAL. 63 of 63 runs passed.
