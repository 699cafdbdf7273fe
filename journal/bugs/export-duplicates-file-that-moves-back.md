# `export` wrote a moving file twice

**How it showed.** `RandomTransferTest.ExportsEveryFileThatIsMovedMeanwhile` failed once on a loaded machine, with 1,103 paths instead of 1,101.

**Cause.** A moving file is listed under several names, and is written under as many as it has links. Each other name [gets the file that it has now](../servers/export-by-versions.md).
If the file had moved back to such a name by then, it was written again, as a separate file. That run kept no stream, so the cause comes from reading the code, and a test with fixed steps shows the duplicate.

**Fix.** The other names skip the inode that has been written. If it then lacks a name, the worklist exports it with all of its links.

**Test.** `ExportMovedFileTest.ExportsFileOnceThatMovesBackToListedName`.
