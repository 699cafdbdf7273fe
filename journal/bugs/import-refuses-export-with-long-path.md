# `export` exited with 0, and wrote a stream that `import` refused

**Who found it.** Independent testing of backups.

**How it showed.** A hard link at depth 2,048, below names of 255 bytes, stopped the import with "Special header too large". Unrelated files after it were missing.

**Cause.** libarchive writes a pax header of any size, but reads at most 1 MiB. A hard link's header has two paths, and a sparse file's has three.

**Fix.** `export` names and omits an entry whose paths would exceed that, and exits with 1. All other fields count as a constant 16 KiB, so everything below an omitted directory is omitted too.
If a file's first name is omitted, the next takes its content.

**Rejected.** Paths relative to an earlier entry would hold any depth, but `tar` and earlier releases could not read them.

**Test.** `tests/regressions/backup/import_refuses_export_with_long_path.py`.
