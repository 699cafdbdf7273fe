# The recovery of a base directory omitted a hard link

**Who found it.** Independent testing of the operator's tools.

**How it showed.** `tar -xp ./usr` reported "Cannot hard link".

**Cause.** The content was attached to a name outside the seal.

**Fix.** A name in a sealed directory comes first.

**Test.** `tests/regressions/operations/base_recovery_recipe_omits_hard_linked_file.py`.

**Limit.** A file with names in two seals needs both to be extracted.
