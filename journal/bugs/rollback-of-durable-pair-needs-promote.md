# A rollback of a durable pair waited for `promote --force`

A durable server alternated between `.NAME.start` and `.NAME.start2`. Earlier releases know only the first name. An independent test stopped a pair cleanly and started the previous build,
which counted both replicas as restored after every second start. It recorded that in the sums file, so the new build then waited too.

| Option | Verdict |
|---|---|
| Rename the second file over the first | That changes the ctime, which stands in for a missing birth time |
| Return to the first name at a clean stop | It misses a killed server whose log `fsck` has replayed |
| Switch to the second name and back in each replacement (chosen) | The header names an existing file at each instant. The first role of a start takes six synchronizations in place of four |

Only a kill between the two switches leaves the second name.

`tests/regressions/servers/rollback_of_durable_pair_needs_promote.py` removes `.NAME.start2` in place of running an earlier build, and failed without the fix.
The original test, with the previous build, passes too.
