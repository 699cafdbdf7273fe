# A catch-up copied a damaged superblock

**Who found it.** Independent testing of the memory servers, which tried to break [the repair of a running primary](damage-of-running-primary-overwrites-intact-copy.md).

**How it showed.** One bit flipped in a running primary's superblock, and its backup was restarted. Both copies were then corrupt, and no host could mount.

**Cause.** The page sums leave the superblock out, since it has a checksum of its own. Only a server's start verified that.

**Fix.** A server keeps a copy of its superblock as of the latest change. It restores that at each tick, before each step of a catch-up, and before a change of it.

**Rejected.** Adding it to the page sums. Its page also has the batch history, so an outdated partner could never repair it.

**Test.** `tests/regressions/servers/running_primary_copies_damaged_superblock.py`.
