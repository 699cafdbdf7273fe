# A valid rename of a directory rarely gives EINVAL (open)

**Who found it.** Repeated runs of the script for [ESTALE among moved directories](bug-rename-among-moved-directories-gives-estale.md), in 1 of 20.

**How it shows.** The rename of `/a` to `/d/a` gave EINVAL.

**Cause.** Not confirmed. A late reply to the background repair's lookup can move `d` back below `a` in the kernel, which then refuses the rename itself.

**Fix.** None was tried.

**Test.** `tests/regressions/mount/rename_beside_path_repair_gives_einval.py`, an expected failure that usually misses its race.
