# A damaged base file was read without an error

**Who found it.** A comparison of the documents with the promises.

**How it showed.** A flipped bit reached the reader, and `fsck --data` exited with 0.

**Cause.** The content of the base image had no checksums.

**Fix.** `mkfs` appends one for each 4 KiB of the data, and every read and `fsck --data` verify them. Their offset is in bytes of the header that were reserved, so existing images open unchanged, and have none.

**Test.** `tests/regressions/limits/damaged_base_file_is_read_without_error.py`, and `ImageReaderTest.DataChecksumsCoverEveryBlock`.

**Cost.** 0.1% of the image. Each read copies and hashes whole blocks once more. A remote host takes a further round trip for the first read in each 64 MiB. Files are not padded, so a damaged block fails each file that has a part of it.

**Open: older pools.** `poolfs upgrade` cannot append the checksums. The record heap follows the image within 4 KiB, which is room for those of at most 4 MiB, and every region's offset is computed from the image's size.
They could go into blocks of the data heap, with an index that readers, `fsck` and striping would have to know. That was not built. `export` and `import` into a new pool add them.
Test, expected to fail: `regressions/operations/damaged_base_file_of_older_pool_is_read`.
