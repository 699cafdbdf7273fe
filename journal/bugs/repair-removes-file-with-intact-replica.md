# `fsck --repair` removed a file whose second copy was intact

**Who found it.** Independent testing of the operator's tools.

**How it showed.** With a flipped data bit in a primary, `--repair` removed the file. With one in a backup, `--data` printed "consistent".

**Cause.** `fsck` read only through the primaries.

**Fix.** `--data` has each running replica verify its [page sums](damage-of-running-primary-overwrites-intact-copy.md), 4 MiB for each request. For a damaged member, `--repair` first has the backup give up its role, which equals a restart. The catch-up then repairs both files. Without a backup, it fails before it removes anything.

Discarding the damaged replica was the first idea. It loses data if the two files are damaged in different pages, as they can be in the original script. A repair through the open log would keep the member redundant, but needs new states in the log and its model.

The first version failed if a server stopped during its scan, although `fsck` otherwise survives a failover. The check now warns and skips that replica, and the repair starts again.

**Test.** `tests/regressions/servers/repair_removes_file_with_intact_replica.py`.

**Cost.** Three frame types. For `--data`, each server reads its whole file, and holds the replica's mutex for each request; the effect on hosts is unmeasured. A damaged member has one copy during the catch-up. A page that is damaged in both files is reported until it is overwritten, also after its file was removed.

**Later.** The [page repair](../servers/page-repair.md) replaced the catch-up. The scrub hashes outside the mutex, and sends eight requests at once.
