# A fence ended `import`

**Who found it.** Independent testing of backups, as a lead.

**How it showed.** A remote import was paused and fenced. It rejoined, but ended with "the outcome of a write is unknown" and exit status 1, in 3 of 3 runs.

**Cause.** Nothing repeated a step after that EIO.

**Fix.** Each step gets six attempts after EIO, as in `export`. The steps were idempotent already, since an interrupted import can be repeated.

**Cost.** A step that meets damage runs six times before the import ends.

**Test.** `regressions/operations/import_fails_after_fence`.
