# `export` omits a rotated log

**Who found it.** Independent testing of [an earlier fix](bug-export-gives-name-content-written-after-move.md). No release had it.

**How it shows.** Logs are written, renamed and created anew during an export. 52 of 60 were missing from the stream. `export` names each, and exits with status 1. The stream has the new logs.

**Cause.** A file that was written since the start loses every name that another file has taken, since the write may have followed the move.

**Undone.** Keeping the name if the last write preceded the creation of that other file passed the test, but [gave names wrong content](bug-export-gives-name-content-written-before-second-replacement.md) with exit status 0. A reported omission is less harmful.

**Rejected.** Accepting a change time after the modification time as a sign that the rename came last: a `chmod` after the write gives the same.

**Open.** No recorded time tells when a file lost a name. A fix must find the file's new name with a further walk, which was not built.

**Test.** `regressions/operations/export_omits_rotated_log`, expected to fail.
