# A GET of a file that nobody wrote was cut off

**Who found it.** Independent testing under load and faults.

**How it showed.** A download of a mutable file above 2 MiB ended early after `setxattr`, a link that came and went, the close of a preallocated file, or a load from a mapping.

**Cause.** Each store of the inode changes the content version. The reader compared the content only if the link count differed.

**Fix.** A changed size, mode or owner ends the download at once, and so does a new version with a new mtime. After any other new version, the reader compares the digests of all parts once, before it sends the last one. Comparing after each change, as before, is quadratic and need not end.

**Test.** `tests/regressions/load/get_of_unwritten_file_is_cut_off.py`. `HttpTest.DownloadFailsAfterAWriteThatRestoresTheTime` guards the other direction.

**A regression of the first version.** It took every new version with a new mtime for a write, so a touch and a replacing rename cut off a download that 1.1.0 completed. Independent testing found that (`cache/get_is_cut_off_by_touch_and_replacement.py`). A changed link count now leads to the comparison too.
