# `prune` exited with 0 although `--max-age` was not met

**Who found it.** Independent testing of eviction and `prune`.

**How it showed.** An old entry was open with `O_NOATIME`.

**Cause.** Only the other targets were checked at the end. An entry with a `chmod` since the scan stayed unreported too.

**Fix.** An expired entry that stays without having been used is an unmet target, which causes another scan, or status 1. A pruner waits 3.1 s instead of 0.3 s for a close to be published.

**Test.** `regressions/cache/prune_exits_0_with_unmet_max_age`, and `PruneRaceTest.ChmodAfterScanDoesNotSaveAnExpiredEntry`.

**Cost.** 3.1 s for each scan that meets an open victim.
