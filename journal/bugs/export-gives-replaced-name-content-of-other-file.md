# An export gave a name the content of another file

**Who found it.** Independent testing of the operator's tools.

**How it showed.** One of two hard links was replaced, and the other rewritten. The copy had the new bytes under both names.

**Cause.** The names were not looked up again after their listing.

**Fix.** The names of a file with several are looked up after its content has been read. A replaced one is exported with its current file.

**Test.** `tests/regressions/operations/export_gives_replaced_name_content_of_other_file.py`.
