# `fsck --repair` left a damaged name that hid a base entry

**Who found it.** Independent testing of the operator's tools.

**How it showed.** A new file had replaced a base file, and two bytes of its name record were damaged. The repair exited with 1, and the directory could not be listed.

**Cause.** The repair skipped such a name, because removing its record would expose the base file again, and the damaged record does not tell which name a whiteout needs.

**Fix.** The repair hashes the names of the base directory to find the one that belongs to the slot, and the directory's counts must confirm the result. One transaction replaces the record with a whiteout.

**Test.** `tests/regressions/operations/repair_leaves_damaged_name_that_hides_base_name.py`.

**Cost.** A pass lists each base directory that has a damaged name.

**Limit.** A damaged whiteout or name of a subdirectory is only reported, and so are the other damaged names of its directory.

**Still open.** Independent testing found that a damaged name of a renamed base file becomes a whiteout too. That file was unreadable before as well, but its link count is now an error that no repair removes.
No fix was tried. `operations/repair_removes_intact_base_file_with_damaged_name` is the expected failure.
