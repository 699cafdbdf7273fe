# A rolling upgrade left a member with one copy

**Found by** independent testing of random procedures with mixed releases.

**How it showed.** A machine had been lost, removed, and added again with its old files. It was upgraded first. While the next machine restarted, a primary of f48d4732 joined one of those files. The member never became redundant.

**Cause.** The upgraded machine serves an old file as a leaving replica, and a primary of level 1 joins any idle replica. In a ring of three, the only arbiter is on the target's machine, so that join never ended.

**Options.**

| Option | Verdict |
|---|---|
| The primary ends such a join | Only an upgraded primary can, and the upgrade waits for redundancy before it reaches that machine |
| A leaving replica refuses a primary that its own record does not name | The old file can still name that primary |
| A leaving replica refuses a primary of level 1 whose status names another partner (chosen) | It is rule 23b, applied by the target |

**Limit.** The replica needs a status of the primary, so it accepts a log that arrives before the reply to its first poll.

**Test.** `tests/regressions/upgrade/upgrade_pairs_primary_with_leftover_file.py`, in the `upgrade` stage.
