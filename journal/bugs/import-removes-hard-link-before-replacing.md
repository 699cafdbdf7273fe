# An import removed a name before it replaced it

**Who found it.** Independent testing of the operator's tools.

**How it showed.** Listings lacked names during an import, and for good after a kill.

**Cause.** Hard links, symbolic links and nodes were unlinked, and then created.

**Fix.** `Restorer::link_file()` and `create_node()` replace the name in one transaction.

**Test.** `tests/regressions/operations/import_removes_hard_link_before_replacing.py`, and `TransferTest.ReplacedLinksAndNodesAreNeverMissing`.
