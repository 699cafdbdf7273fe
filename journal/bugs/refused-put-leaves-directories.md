# A refused PUT left its new directories

**Who found it.** Independent testing of the clients.

**How it showed.** After 507, the tree had the empty directories of the path.

**Cause.** They are created before the publication, in transactions of their own.

**Fix.** If a directory is missing, the body first goes into an unnamed file, so the space is taken before any directory exists. A pool without free entries can still end the creation halfway.

**A failed attempt.** The first fix removed the new directories after the failure. Independent testing showed that this also removed one for which another host's MKCOL had got 201, in 7 to 21 of 100 races: `tests/regressions/cache/failed_put_removes_confirmed_directory.py`.

**Test.** `tests/regressions/connectors/refused_put_leaves_directories.py`.
