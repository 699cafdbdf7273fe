# `import` failed for a moved link to a sealed file

**Who found it.** Independent testing of backups.

**How it showed.** A base directory with a hard link to a sealed file was renamed. An export with `--include-sealed` gave EXDEV in a pool with the same base image and seal.

**Cause.** `import` kept the sealed file, and then tried to link it.

**Fix.** The names that the sealed file lacks share one copy, which takes its space.

**Test.** `regressions/operations/import_fails_for_moved_link_to_sealed_file`.

That fix missed a stream in which a moved name precedes the sealed one, which gave EROFS and left the later links out. `create_links()` now keeps an equal sealed file. The test is `import_fails_for_moved_link_to_singly_sealed_file`.
