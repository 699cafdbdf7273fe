# `fsck --repair` left a removed file with a damaged extent node

**Who found it.** Independent testing of the operator's tools.

**How it showed.** After `rm` of such a file, its blocks stayed in use, and every repair exited with 1.

**Cause.** Reclamation cannot read the node. The repair found an intact inode with a damaged node only through its names.

**Fix.** The repair also removes such a file if it has no name. The step is cancelled if the inode's slot has changed since the check, since a host can still link or free the inode.

**Test.** `tests/regressions/operations/repair_leaves_removed_file_with_damaged_extent_node.py`.

**Cost.** As with a file that has a name, a program that has it open loses its readable blocks too.

**Limits.** A file from the base image is only reported. Like the removal of any damaged inode, this needs a free record. Without one, the repair stops with "the pool has no free record"; remove a file, and repeat it.
