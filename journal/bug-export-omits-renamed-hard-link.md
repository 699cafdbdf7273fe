# `export` can have two names of one hard link, and none of another

**Who found it.** Independent testing of backups. Version 1.1 has it too.

**How it shows.** Two links of a file keep being renamed, each within its own subtree. The stream has the content and the right number of names, but both are in one subtree. The exit status is 0.

**Cause.** `find_missing_inodes()` compares only counts, so a link that is seen twice hides one that is missed.

**Open.** A link has no identity across a rename. A fix must accept only names that all refer to the inode at one change time, and walk again otherwise. That was not built.

**Test.** `regressions/operations/export_omits_renamed_hard_link`, expected to fail.
