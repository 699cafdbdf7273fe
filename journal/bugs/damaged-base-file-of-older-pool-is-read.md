# A damaged base file of an older pool was read without an error

**Who found it.** It was the remainder of [the same bug in new pools](damaged-base-file-is-read-without-error.md).

**How it showed.** In a pool from version 1.1 or earlier, a flipped bit in a base file reached the reader, also after `poolfs upgrade`.

**Cause.** The image has no checksums, and no room for them: every later region's offset is computed from its size.

**Fix.** `poolfs upgrade` joins as a host, and writes them into a regular file. That is an orphan until one transaction links it from a global word, so allocation, striping, replication and the recovery after a kill need nothing new.
A joining host loads its extents. `fsck` counts the word as its name, and `export` skips it. Two feature bits exclude older versions, whose `fsck --repair` would free it. With one, `EveryBitFlipIsRefused` failed: the checksum from before the change must stay valid until its second CAS.

**Test.** `regressions/operations/damaged_base_file_of_older_pool_is_read`, and `base_checksums_are_added_to_pool_in_use`.

**Cost.** 0.1% of the image, and one pass over it. A pool stays unprotected until the operator runs the command, and a mount until it restarts. Earlier damage is not detected.
If the file's inode is damaged, hosts warn and read unverified, since the repair has to join too.

**Rejected.** A regular file's inode in the image has 16 unused bytes, but with one checksum for each file, every read would hash the whole file. A DAX device cannot grow.
