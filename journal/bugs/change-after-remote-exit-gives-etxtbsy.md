# A change just after a remote program's exit gave ETXTBSY

**Who found it.** Independent testing of the mount. It was a regression of [an earlier fix](program-of-earlier-writer-is-unprotected.md), and in no release.

**How it showed.** One host had a file open for writing. Another host ran `chmod +x`, started the file and waited for its exit. `write`, `ftruncate`
and `fallocate` on the first host then failed in 10, 21 and 39 of 600 rounds.

**Cause.** A program's mark ends with its RELEASE, which the kernel sends asynchronously. Only the setting of a writer's mark waited for that.
This writer sets none, so its ETXTBSY came from the check in the change's own transaction.

**Fix.** WRITE, SETATTR, FALLOCATE and COPY_FILE_RANGE repeat the change itself with `retry_while_running`.

**Test.** `KernelRaceTest.EarlierDescriptorWaitsForTheReportOfAProgramsExit` and `tests/regressions/mount/write_after_remote_exit_gives_etxtbsy.py`.
Neither covers `copy_file_range`.

**Cost.** If the program still runs, such a change fails after 2 s instead of at once.
