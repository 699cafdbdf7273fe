# A refused PUT left its new directories

**Who found it.** Independent testing of the clients.

**How it showed.** After 507, the tree had the empty directories of the path.

**Cause.** They are created before the publication, in transactions of their own.

**Fix.** A failed PUT or MKCOL removes those of its own directories that are still empty. A concurrent PUT creates them again, as it does after `prune`.

**Test.** `tests/regressions/connectors/refused_put_leaves_directories.py`.
