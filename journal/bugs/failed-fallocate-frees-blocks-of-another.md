# A refused fallocate freed another host's reservation

**Who found it.** Independent testing of the core and the library.

**How it showed.** Two hosts called `fallocate` on one file. The smaller call found the blocks of the larger one and succeeded. The larger one then failed and freed them, and the first host's write on a full pool gave ENOSPC.

**Cause.** A call accepted blocks that another call could still undo, and the undo was unconditional.

**Fix.** A call that skips unwritten blocks stores the inode in the same transaction. The undo runs only while the content version is the one that its own call left. A page fault accepts blocks without a commit, so the undo also stops if another handle has the mapping lock, and conflicts with a new one.

The trimming of spare blocks at `close` had the same flaw: it decided in one transaction and freed in others. It now decides again whenever the content version has changed.

**Rejected.** A marker in a word other than the inode, so that a concurrent `write` would not stop the undo. The only free candidate is a bucket version, which unrelated insertions change.

**Cost.** If the file changes during a refused `fallocate`, the blocks that the call has reserved stay with the file until it is truncated or removed.

**Test.** `tests/regressions/core/failed_fallocate_frees_blocks_of_another.py`.
