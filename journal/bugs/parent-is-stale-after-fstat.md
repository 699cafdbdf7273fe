# `..` of a moved directory stays the old parent after `fstat`

**Who found it.** Independent testing with recorded histories.

**How it showed.** Another host moved an open directory while local processes looked it up and created files in its parents. `..` stayed the old parent, even after `fstat`.

**Cause.** The kernel refuses a move while the old parent is locked, so another thread's lookup made an alias the preferred node. The repair's lookup then
succeeded on that alias, and marked the unmoved node as checked.

**Fix.** An attempt counts only if the node was the preferred one throughout. A check at its end alone would miss a second repair that has restored the preference.
More attempts fail now, so a repair makes up to 512 instead of 32.

**Test.** `tests/regressions/load/parent_is_stale_after_fstat.py`, and `CallerStateTest.RepairDetectsAliasOfOtherThread`.

**Cost.** A repair that cannot succeed gives ESTALE after about 1 s instead of 64 ms.
