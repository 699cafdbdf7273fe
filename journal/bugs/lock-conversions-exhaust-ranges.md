# Lock conversions used up the ranges of a file

**Who found it.** Independent testing of the fixes for builds.

**How it showed.** ENOLCK with one locked range, after 896 conversions through a second descriptor.

**Cause.** Since [each handle keeps its entry](write-succeeds-after-merged-lock-was-broken.md), a conversion splits the other handles' entries. Only those of the requesting handle were merged again.

**Fix.** Every new entry is merged with the neighbours of its own handle. That alone failed after 2,685 conversions, since the second handle kept one entry for each. The second attempt let each request's entry grow to the whole range that its owner holds, and CI showed that this [inherits a closed lock](closed-ofd-lock-is-inherited.md) again. So it grows only within one record of the limit.

**Test.** `tests/regressions/cache/lock_conversions_exhaust_ranges.py`.
