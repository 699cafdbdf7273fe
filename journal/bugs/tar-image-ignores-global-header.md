# An image ignored the owners in a global pax header

**Who found it.** Independent testing of images. It was in no release.

**How it showed.** GNU tar extracts an archive of `--pax-option=uid=77,gid=78` with those owners. The image had the owners of the entries' own headers.

**Cause.** libarchive 3.6 skips a global header.

**Fix.** `image add` refuses a stream that starts with a global `uid`, `gid` or `mtime`. It accepts other keys, such as the `comment` of `git archive`.
Applying the values would need a second parser of all headers, since libarchive does not report whether an entry's own pax header overrides them.

**In mid-stream.** The first fix looked only at the start, and `tar --concatenate` can leave such a header later. The reader now keeps the latest 4 to 16 MiB of the stream, and checks the bytes that libarchive has consumed for each header.
That costs one more copy of the stream. Searching all blocks for the type `g` would also match a tar file inside the archive.

**Test.** `tests/regressions/operations/tar_image_ignores_global_header.py`, and `backup/image_add_ignores_later_global_header.py`.
