# A slow host's directory rename starved

**Who found it.** Independent testing of the core and the library, on the earlier fixes.

**How it showed.** With a round trip of 150 ms and 13 PUTs per second below the directory, a rename ended only when the PUTs stopped. Version 1.1.0 took 1.9 s.

**Cause.** The [path guards](publish-commits-into-renamed-directory.md) make a rename conflict with every publication below it, and a priority request lasts less than two such round trips.

**Fix.** From its third conflict on, the rename leaves the guards alone, and sets `kInvalidating` on the directory and its old parent. The publishers then write the guards themselves, as they do for a `chmod`, and the rename waits for that before it returns.

**Test.** `tests/regressions/core/directory_rename_starves_beside_publications.py`.

**Limit.** Between such a commit and the invalidation, a listing of a different new parent shows the directory without meeting a flag. A publication that was already in progress can still commit then. Every lookup of either name completes the invalidation first.
