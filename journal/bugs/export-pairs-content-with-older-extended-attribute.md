# `export` paired content with an older extended attribute

**Who found it.** Independent testing of backups. Version 1.1 had it too.

**How it showed.** The copy had content 498 with `user.version` 494. No version differed by more than 1.

**Cause.** The extended attributes were read once, before the attempts to read the content.

**Fix.** Each attempt reads them, before its version check or in the transaction that reads a small file. That is also the cost.

**Test.** `regressions/operations/export_pairs_content_with_older_extended_attribute`.
