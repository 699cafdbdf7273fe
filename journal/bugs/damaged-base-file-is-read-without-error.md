# A damaged base file was read without an error

**Who found it.** A comparison of the documents with the promises.

**How it showed.** A flipped bit reached the reader, and `fsck --data` exited with 0.

**Cause.** The content of the base image had no checksums.

**Fix.** `mkfs` appends one for each 4 KiB of the data, and every read and `fsck --data` verify them. Their offset is in bytes of the header that were reserved, so existing images open unchanged, and have none.

**Test.** `tests/regressions/limits/damaged_base_file_is_read_without_error.py`, and `ImageReaderTest.DataChecksumsCoverEveryBlock`.

**Cost.** 0.1% of the image. Each read copies and hashes whole blocks once more. A remote host takes a further round trip for the first read in each 64 MiB. Files are not padded, so a damaged block fails each file that has a part of it.

Older pools get their checksums [from `poolfs upgrade`](damaged-base-file-of-older-pool-is-read.md).
