# One page of the table without an intact copy failed the whole export

**Who found it.** It was a known issue of version 1.3.0, from independent testing of the servers.

**How it showed.** One table slot was damaged in both running replicas. `export` exited with the primary's refusal of that page, and wrote no file.

**Cause.** The export first scans the whole table for inodes, in batches of 4,096 buckets, and took any error of that scan as final. Its later steps already omit and name each file that gives EIO.

**Fix.** The scan halves a refused range, and skips only the buckets that need the page. The scan serves only to prove that no name was missed, and an inode of such a bucket is still reported through its name.

**Test.** `tests/regressions/servers/page_damaged_in_both_replicas_fails_export.py`. In 9 of 210 runs, the intact file or the root needed the same page, so the script now chooses another slot then.

**Cost.** Up to one more scan of the table for each such page.
