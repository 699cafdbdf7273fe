# `fsck --repair` left a damaged name that hid a base entry

**Who found it.** Independent testing of the operator's tools.

**How it showed.** A new file had replaced a base file, and two bytes of its name record were damaged. The repair exited with 1, and the directory could not be listed.

**Cause.** The repair skipped such a name, because removing its record would expose the base file again, and the damaged record does not tell which name a whiteout needs.

**Fix.** The repair hashes the names of the base directory to find the one that belongs to the slot, and the directory's counts must confirm the result. One transaction replaces the record with a whiteout.

**Test.** `tests/regressions/operations/repair_leaves_damaged_name_that_hides_base_name.py`.

**Cost.** A pass lists each base directory that has a damaged name.

**Limit.** A damaged whiteout or name of a subdirectory is only reported, and so are the other damaged names of its directory.

## A damaged name of a renamed base file

Independent testing found that such a name became a whiteout too, or was dropped, and that the file's link count was then an error that no repair removed. Excess links were repaired only for overlay inodes.

**Fix.** If the slot belongs to a base entry and the record referred to that entry's inode, the repair writes the name anew. Otherwise it lowers the link count, as for any other file.

**Wrong guess.** The link count alone seemed to identify the first case. But it is the same if the base file was renamed, a new file took its name, and both names are damaged. The old content would then appear under the new file's name.
So the record's inode number or serial number must be intact as well. If both are damaged, the name is removed.

**Tests.** `operations/repair_removes_intact_base_file_with_damaged_name` and `operations/repair_leaves_link_count_of_renamed_base_file`.
