# `image add` published a part of a damaged tar stream

**Who found it.** Independent testing of backups.

**How it showed.** With a zeroed header, or after `cat a.tar b.tar`, the image had 10 of 40 files. A stream that ended after its global header gave an empty image. The exit status was 0.

**Cause.** libarchive ends an archive at the first block of zeros, and the rest of the input was read and discarded.

**Fix.** The reader tracks the last byte that is not zero. It must precede the last block that libarchive has consumed. The option `read_concatenated_archives` would be wrong here, since it skips a zeroed header.

**The same mistake.** `import` ignored a second export after the first one's trailer. There that option is right, since the chained checksums reveal a skipped entry. It now names the omission, and exits with 1.

**Test.** `tests/regressions/backup/image_add_accepts_part_of_tar_stream.py` and `import_ignores_appended_export.py`.
