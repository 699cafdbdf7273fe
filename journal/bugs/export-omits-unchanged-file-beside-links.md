# `export` omitted a file that nobody wrote

**Who found it.** Independent testing of the operator's tools.

**How it showed.** A job linked and unlinked a mutable file of 200 MiB 20 times a second. `export` omitted it as changing, and exited with 1.

**Cause.** Each store of the inode changes the content version.

**Fix.** If the version has changed, but not the size or the mtime, `export` reads the file again and compares the bytes. That alone [mixed versions](export-mixes-versions-with-restored-mtime.md).

**Test.** `tests/regressions/operations/export_omits_unchanged_file_beside_links.py`.

**Rejected.** Trusting the mtime alone, which a writer can restore. Trusting two equal reads alone: a writer that alternates between two contents can give the same mix twice. So a `touch` during each of 20 reads still omits the file.
