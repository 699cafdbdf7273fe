# `fsck --repair` left a checksum file with a damaged inode number

**Who found it.** Independent testing of the operator's tools.

**How it showed.** With a damaged byte in the inode number of the base image's checksum file, every repair exited with 1.

**Cause.** The repair identified a damaged inode without a name by the key, the mode and the line number in the damaged record.

**Fix.** A global word has the number of this file, and the hash of that key identifies its slot. If exactly one line of the pool has no owner, it replaces the record's line number, for any damaged inode without a name.

**Test.** `tests/regressions/operations/repair_leaves_checksum_file_with_damaged_number.py`.

**Limit.** A damaged line number is only reported while a second line has no owner.
