# A rename on the same host unmounts what is mounted below the directory (narrowed)

**Who found it.** Independent testing of the mount.

**How it shows.** One process renames a directory, and another of that host opens a path through it. Within 20 renames, a tmpfs below the directory is unmounted, without an error. Earlier versions do the same.

**Cause.** By reading: a revalidation of the old name overlaps the rename and gets ENOENT. The kernel then invalidates the renamed entry, which detaches the mounts below it.
The daemon can restore the entry, but not the mounts.

**Fix.** The daemon confirms the entry instead: the kernel found it under the old name before the rename returned, so the lookup may be ordered first. A LOOKUP that meets a running rename of its name waits for the result,
since a rename that fails would make that confirmation wrong. A new lookup of the old name must still get ENOENT, and only the caller's kernel stack tells the two apart.

**Open.** The daemon cannot read that stack without root, or for a caller outside its PID namespace. By reading, the mounts also go if the old name has another directory by then, as after an exchange, or after two further renames.

**Test.** `tests/regressions/mount/local_rename_detaches_submount.py` passed 150 of 150 runs. `load/other_pid_namespace_rename_detaches_submount.py` is the expected failure.
