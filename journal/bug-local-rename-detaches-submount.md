# A rename on the same host unmounts what is mounted below the directory (open)

**Who found it.** Independent testing of the mount.

**How it shows.** One process renames a directory, and another of that host opens a path through it. Within 20 renames, a tmpfs below the directory is unmounted, without an error. Earlier versions do the same.

**Cause.** By reading: a revalidation of the old name overlaps the rename and gets ENOENT. The kernel then invalidates the renamed entry, which detaches the mounts below it.
The daemon can restore the entry, but not the mounts.

**Attempt, undone (ad9ced5).** The daemon confirmed the entry if the caller's kernel stack showed a revalidation. The reasoning was that the kernel had found the old name before the rename returned, so the lookup could be ordered first.
The script passed 150 of 150 runs. But other hosts see a rename from its commit on. Independent testing read the new name on another host, and then used the old one here, in 458 of 74,130 renames. That wrong answer is worse.

**Left to try.** Confirming only where a mount exists below the directory, or failing the thread's next request with ENOENT, as after a failed lookup in an outage.

**Test.** `tests/regressions/mount/local_rename_detaches_submount.py`, an expected failure. `old_directory_name_outlives_rename.py` guards against the attempt's mistake.
