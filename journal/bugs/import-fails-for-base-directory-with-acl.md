# `import` refused a pool whose base directory has an ACL

**Who found it.** Independent testing of the operator's tools.

**How it showed.** The export of a pool of version 1.1 failed at its first entry in a new pool with the same `--base` and `--seal`.

**Cause.** `mkfs` now stores the ACL's group entry, where 1.1 stored its mask. The ancestors of a seal are pinned, so the import could not set the old mode.

**Fix.** If a pinned directory only lacks permissions, the import names it, continues, and exits with 1.

**Test.** `TransferTest.PinnedDirectoryEndsTheImportOnlyIfItGrantsMore`.

**Rejected.** Continuing after any difference. The files of a private directory would become readable below a public one.
