# A flipped bit in the base image's checksum file was permanent

**Who found it.** Independent testing of upgrades, before a release had the checksum file.

**How it showed.** An intact base file gave EIO. `fsck --repair` changed nothing and exited with 1, and `upgrade --base-checksums` found nothing to add.

**Cause.** The repair removes a file with damaged data by its names, and this file has none.

**Fix.** The repair computes the damaged block again, and writes it if it equals the stored block or matches the block's own checksum. `fsck` names the file in its error.

**Test.** `regressions/operations/damaged_checksum_file_cannot_be_repaired`.

**Cost.** The repair reads 4 MiB of the image for each damaged block. If those are damaged too, it changes nothing.

**Rejected.** Replacing the whole file would accept any damage of the image as its correct content.
