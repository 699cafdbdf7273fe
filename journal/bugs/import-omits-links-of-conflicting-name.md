# `import` omitted the other hard links of a conflicting name

**Who found it.** Independent testing of backups.

**How it showed.** A file had the names `a`, `b` and `c`, and the target a directory `a` with content. `b` and `c` were missing, and the output named only `a`.

**Cause.** A conflict of one name ended the import of the whole file.

**Fix.** Each name has its own conflict, and the next name takes the content.

**Test.** `tests/regressions/backup/import_omits_links_of_conflicting_name.py`.
