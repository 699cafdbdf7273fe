# After a repair, a running mount refused intact base files

**Who found it.** Independent testing of upgrades, before a release had the checksum file.

**How it showed.** With two damaged bytes in the inode of the base image's checksum file, `fsck --repair` exited with 0. After further writes, 10 of 16 intact base files gave EIO on a running mount. New mounts verified nothing.

**Cause.** A host loads the file's extents when it joins, and holds no hazard slot. The repair freed the blocks, and the host took their next content for checksums.

**Fix.** After a mismatch, the read loads the current file in its transaction, and that file decides. The repair also creates a new file.

**Test.** `regressions/operations/repair_frees_checksums_of_running_mount`. Its first version filled the pool, which did not reuse the block.

**Cost.** Until such a mount restarts, each affected read is done twice. The new checksums cover the image as it is then. If they cannot be stored, the repair says so, and reads are not verified.
