# An upgraded cache tree counted files outside it

**Who found it.** Independent testing of the operator's tools.

**How it showed.** Under 1.1.0, a file was created in a tree, linked elsewhere, and removed from the tree. After the upgrade and `cache create`, an append to it gave EFBIG, and its removal lowered the tree's size, so the tree exceeded its budget.

**Cause.** 1.1.0 left `cache_tree` in the inode record. A recount walks the tree, and never reaches such a file.

**Fix.** `cache create` scans the table for the outside names of the tree's files, and clears the field if they are all of a file's links. A byte in the tree's record marks that as done. Clearing each file that the walk did not see was rejected: a walk misses files beside renames.

**The twin.** A lead said that `fsck --repair` lowers a link count without validating it. By reading, the subtraction is safe, since hosts change names and link counts together, and the repair word excludes a second repair; it now checks for an underflow all the same. But the step left the file in the tree of its lost name. It now clears the tree's byte, and the repair runs the same scan.

**Tests.** `tests/regressions/operations/upgraded_tree_counts_files_outside_it.py`, which writes the records of 1.1.0 itself, and `repair_leaves_file_in_tree_without_name.py`.

**Cost.** The first `cache create` of an older tree reads the table twice. A file whose names change during that scan keeps the field.
