# A rename on the same host unmounts what is mounted below the directory (open)

**Who found it.** Independent testing of the mount.

**How it shows.** One process renames a directory, and another of that host opens a path through it. Within 20 renames, a tmpfs below the directory is unmounted, without an error. Earlier versions do the same.

**Cause.** By reading: a revalidation of the old name overlaps the rename and gets ENOENT. The kernel then invalidates the renamed entry, which detaches the mounts below it.
The daemon can restore the entry, but not the mounts.

**Fix.** None was tried.

**Test.** `tests/regressions/mount/local_rename_detaches_submount.py`, an expected failure.
