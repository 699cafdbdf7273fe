# `fsck --repair` left a damaged inode that had no name

**Who found it.** Independent testing of the operator's tools.

**How it showed.** Its space stayed in use, and `fsck` kept exiting with 1.

**Cause.** The repair found damaged inodes only through their names.

**Fix.** It also removes one whose key still hashes to its slot, and whose word line has no owner.

**Test.** `tests/regressions/operations/repair_leaves_damaged_inode_without_name.py`.

**Limit.** If the damage is in the key of such an inode, nothing identifies it, and it is only reported. [The checksum file and a damaged line number](repair-leaves-checksum-file-with-damaged-number.md) are handled separately.
