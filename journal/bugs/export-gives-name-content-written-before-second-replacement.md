# `export` gave a name content that was written between two replacements

**Who found it.** Independent testing of backups. No release had it.

**How it showed.** After the listing, a name was replaced, its old inode was rewritten under another name, and the name was replaced again. 52 of 60 names had content that they never had, and the exit status was 0.

**Cause.** A write before the creation of the name's current inode counted as a write before the move.

**Fix.** That rule is reverted. The name gets its current file, and the moved one is reported.

**Cost.** [A rotated log is omitted](export-omits-rotated-log.md) again, with exit status 1.

**Test.** `regressions/operations/export_gives_name_content_written_before_second_replacement`.
