# `import` emptied the trees for a file that could never fit

**Who found it.** A reading of the code, which left it as a lead.

**How it showed.** A file of 70 MiB and a pool of 64 MiB: the import evicted the entries of a tree, and then failed with ENOSPC.

**Cause.** It evicted until the write succeeded or no entry was left.

**Fix.** A file with more data than the pool's capacity is refused before its first write.

**Test.** `TransferTest.FileAboveTheCapacityEvictsNothing`.

**Rejected.** Comparing with the free space plus the trees' sizes. Hosts report those late, so a file that fits could be refused. Files that exceed the pool only together therefore still evict before the import fails.
