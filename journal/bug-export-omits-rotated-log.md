# `export` omitted a rotated log

**Who found it.** Independent testing of [the previous fix](bug-export-gives-name-content-written-after-move.md). No release had it.

**How it showed.** Logs were written, renamed and created anew during an export. 52 of 60 were missing from the stream, with exit status 1.

**Cause.** A file that was written since the start lost every name that another file had taken.

**Fix.** It keeps such a name if its last write preceded the creation of that other file. The new log, which was created meanwhile, is then missing.

**Limits.** A log that is written after the creation of its successor is still omitted, with exit status 1.

**Rejected.** Accepting a change time after the modification time as a sign that the rename came last: a `chmod` after the write gives the same.

**Test.** `regressions/operations/export_omits_rotated_log`.
