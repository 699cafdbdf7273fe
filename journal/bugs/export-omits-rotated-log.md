# `export` omits a rotated log

**Who found it.** Independent testing of [an earlier fix](export-gives-name-content-written-after-move.md). No release had it.

**How it shows.** Logs are written, renamed and created anew during an export. 52 of 60 were missing from the stream. `export` names each, and exits with status 1. The stream has the new logs.

**Cause.** A file that was written since the start loses every name that another file has taken, since the write may have followed the move.

**Undone.** Keeping the name if the last write preceded the creation of that other file passed the test, but [gave names wrong content](export-gives-name-content-written-before-second-replacement.md) with exit status 0. A reported omission is less harmful.

**Rejected.** Accepting a change time after the modification time as a sign that the rename came last: a `chmod` after the write gives the same.

**Fix, for a new name that is free in the stream.** After all other files, the export lists its directories once more for the new names of such files. It reads each file, and then resolves the new path from the root.
It writes the entry only if that path has the same inode and content version, and one link. A content version never returns to an earlier value, so the path had this content at the last lookup. No time enters that proof.
All other paths of the stream come from the first listings, and a name that those have is refused, so no path occurs twice. In every other case the file is reported as before.

**Cost.** One more listing of each directory, only if a written file has lost its names. Those files are read twice, and one at a time.

**Measured.** Six threads kept overwriting and rotating files and recorded each pair of name and content, beside mapped and remote exports.
In 288 exports, no name had content that it never had, none occurred twice, and no file was missing with exit status 0. 12 exited with 1 (before: 212 of 253).

**What that left.** The file was still omitted, with exit status 1, if its new name is in the first listing, as when `log.1` becomes `log.2` and `log` becomes `log.1`. The stream may have the older file under that name already.
A second entry for the path would replace that one, so the older file would need its new name too, and so on along the chain. That was not built. No recorded time tells when a file lost a name, so the old name cannot be used either.
A file in a new directory, with several links, or that changes during its second read was omitted too.

**Final fix.** [Proofs by versions, and a worklist](../servers/export-by-versions.md) that follows the chain, replace all of the above.

**Tests.** `RotatedFileTest`, which also moves and rewrites the file at each step of the export, and `regressions/operations/export_omits_rotated_log`. `regressions/operations/export_omits_log_rotated_onto_listed_name` has the chain.
