# An export paired content with an older modification time

**Who found it.** Independent testing of the operator's tools.

**How it showed.** It did so for a small file that was written meanwhile.

**Cause.** The second attempt read the content atomically, but kept the previous attempt's attributes.

**Fix.** `read_file_version()` reads both in one transaction.

**Test.** `tests/regressions/operations/export_pairs_content_with_older_mtime.py`.
