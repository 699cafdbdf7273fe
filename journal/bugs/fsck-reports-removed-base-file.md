# `fsck` reported damaged base files after their removal

**Who found it.** Independent testing of the operator's tools.

**How it showed.** After the documented `rm` of each damaged base file, `fsck --repair` still exited with 1.

**Cause.** It verified every file of the base image, whatever the overlay said.

**Fix.** It skips a base file without links, and one whose extents no longer refer to the image.

**Test.** `tests/regressions/operations/fsck_reports_removed_base_file.py`.

**Cost.** None. A file that is overwritten only in part is still verified as a whole.
