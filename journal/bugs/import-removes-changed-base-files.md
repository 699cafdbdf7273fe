# `import` removed a base directory whose files were rewritten

**Who found it.** Independent testing of backups.

**How it showed.** The stream had a file `config`, and the target a base directory of that name with two rewritten files. Both were deleted, with exit status 0.

**Cause.** The import took a base inode number for "unchanged". A base file keeps its number through writes and renames.

**Fix.** Each file must have no version in the overlay, and each name must be its base entry. Each removal compares the version again, since a host can write in between.
Any store of the inode counts, so a file whose mode or times have changed is a conflict too.

**Test.** `tests/regressions/backup/import_removes_changed_base_files.py`.
