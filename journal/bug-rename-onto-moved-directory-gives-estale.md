# Renaming a new file onto a moved directory gave ESTALE

**Who found it.** The recorded histories in CI.

**How it showed.** With `--presume-lookups`, a thread created a file and renamed it onto a directory that another host had just moved to
a new parent. It got ESTALE instead of EISDIR.

**Cause.** The kernel repeats a call once. The failed presumption used that repetition, and in it the rename's own lock refused to move the directory's entry.

**Fix.** That failure now counts as a refused move, so the repetition gets an [alias](node-identity.md#node-ids).

**Test.** `tests/regressions/mount/rename_onto_moved_directory_gives_estale.py`. Its first version passed without the fix, since a loopback server turns presumptions off.
