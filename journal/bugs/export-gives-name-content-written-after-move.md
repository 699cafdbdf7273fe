# `export` gave a name content that was written after the file's move

**Who found it.** Independent testing of backups. No release had it.

**How it showed.** `work` and `release` were exchanged after the listing, and `work` was rewritten. The stream's `release` had that content, and the exit status was 0.

**Cause.** A file that was listed once was exported under that name without a lookup.

**Fix.** If the file has been written since the export began, its name is looked up after the read. A name that has another file by then gets that one.
The moved file is reported as omitted, unless it is new or has been removed.

**Cost.** One lookup for such a file. A log that is written and rotated during an export [can give exit status 1](export-omits-rotated-log.md), even if the write preceded the move.

**Limits.** The write is recognized by the modification time, so setting an old one hides it. A name that no file has taken can still get later content.

**Rejected.** Exporting the moved file under its new name: the stream may have another file there already. It was [added later](export-omits-rotated-log.md) for a name that is free.

**Test.** `regressions/operations/export_gives_name_content_written_after_exchange`.
