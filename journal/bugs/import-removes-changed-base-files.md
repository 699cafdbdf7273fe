# `import` removed a base directory whose files were rewritten

**Who found it.** Independent testing of backups.

**How it showed.** The stream had a file `config`, and the target a base directory of that name with two rewritten files. Both were deleted, with exit status 0.

**Cause.** The import took a base inode number for "unchanged". A base file keeps its number through writes and renames.

**Fix.** Each file must have the extents, size, owner, mode and modification time of the base image, and each name must be its base entry. Each removal compares them again, since a host can write in between.

**Failed first.** The first fix required that the file has no version in the overlay. The import's own removal of one hard link gives it one, so a toolchain's directory could never be replaced. Independent testing of the fix found that.

**Test.** `tests/regressions/backup/import_removes_changed_base_files.py` and `import_takes_linked_base_files_for_changed.py`.
