# An export omitted a link to a sealed file

**Who found it.** Independent testing of the operator's tools.

**How it showed.** After a rename of its directory, the link was missing in the copy, with exit status 0.

**Cause.** The export tested whether the inode was sealed, not whether the base image has it at that path.

**Fix.** It omits a sealed file only at its paths in the base image. Elsewhere it is exported as an ordinary file.

**Test.** `tests/regressions/operations/export_omits_link_to_sealed_file_outside_seal.py`, and `RandomTransferTest.RestoresEveryPathWithAndWithoutTheBaseImage`.
