# `import` ended at a directory that a sealed link had pinned

**Who found it.** Independent testing of backups. No release had it.

**How it showed.** A pool of version 1.1 had the sealed link `tool -> opt/lib/../../usr/tool`, and `chmod 750 opt/lib` had succeeded.
The import of its export into a new pool with the same `--base` and `--seal` ended with exit status 1, and restored no file.

**Cause.** `mkfs` had begun to pin `opt/lib`, and `import` ends at a pinned directory that has more permissions than in the stream.

**Fix.** The pin is reverted. [A weaker flag](seal-of-symlink-leaves-traversed-directory-writable.md) now protects the link.

**Rejected.** Continuing the import: the files below the directory would become accessible to further users.

**Test.** `regressions/operations/import_fails_at_directory_pinned_by_sealed_link`.
