# A host's death cost a file its reserved blocks

**Who found it.** The design of [mappings](../mount/mappings.md) admitted it, and a script confirmed it.

**How it showed.** A host was killed in a write into a range of `fallocate` on a full pool. Other files then took the space, and the first write to a reserved block gave ENOSPC.

**Cause.** Such a write first moves the file's blocks into its worker's reservation. The recovery returned that to the pool.

**Fix.** A host records the loan in its host area first. The next owner of the record gives the blocks back to the file before it uses a worker. `poolfs fence` has no access to files, so it leaves such a record to a mount. **Open:** until then, and while the borrower is only paused, the blocks are missing.

**Test.** `ReservedBlocksTest` kills the writer at each access, and `tests/regressions/core/reservation_is_lost_with_killed_writer.py`. Expected to fail: `tests/regressions/core/paused_writer_holds_reserved_blocks.py`.

**Cost.** A host has one loan record, so its writes into reserved blocks on a full pool run one at a time, with two more round trips.

**Rejected: no loan at all.** A write could place its data into the unwritten extents a few blocks at a time, through the worker's emergency reserve, and then mark them written in one commit.
That would survive a pause too. But this last commit rewrites up to 10 extent nodes, and the reserve of 6 blocks is part of the layout. A paused mapped host can still store into what it has borrowed, so nobody may take that back.
