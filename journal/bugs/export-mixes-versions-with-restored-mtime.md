# `export` mixed two versions of a file whose writer restored the mtime

**Who found it.** Independent testing of [the fix for links](export-omits-unchanged-file-beside-links.md), which caused it. No release has it.

**How it showed.** A writer alternated two values across the offset 1 MiB. About 40 of 200 exports held half of one write, with exit status 0.

**Cause.** Two equal reads and an equal mtime counted as one version, but both reads can give the same mix.

**Fix.** The file's overwrite guard must also be unchanged across both reads. It ignores writes into holes, which the second read detects, and the partial last block, which is read atomically between the two.

**Test.** `tests/regressions/operations/export_mixes_versions_with_restored_mtime.py`.

**Cost.** A large file whose link count changes is read three times, since the first attempt does not load the guard.

**Rejected.** Undoing the earlier fix, which omits unchanged files again.
