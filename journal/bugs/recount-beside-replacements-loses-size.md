# A recount missed entries that were being replaced

**Who found it.** Independent testing of the fixes for builds.

**How it showed.** `status` showed 12 to 16% too little after `cache create`.

**Cause.** The walk read a name, and then found its inode removed. The replacing host reports only the difference.

**Fix.** A recount looks such a name up again, with its inode, in one transaction.

**Test.** `EvictionTest.RecountFindsEntriesThatAreReplacedMeanwhile`.
