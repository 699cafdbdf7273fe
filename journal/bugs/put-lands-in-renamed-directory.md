# A PUT landed in a renamed directory

**Who found it.** Independent testing of the HTTP listener.

**How it showed.** A `PUT` to `live/NAME` appeared in `old/` after `live` had been renamed and listed without it.

**Cause.** As for [`publish_entry()`](publish-commits-into-renamed-directory.md). A body above 2 MiB, and one whose directory was missing, did not even use that call: they resolved the path first, and published by inode number.

**Fix.** Every `PUT` now publishes by path in one transaction. `File::publish_entry()` does that for an unnamed file.

**Test.** `tests/regressions/cache/put_lands_in_renamed_directory.py`.
