# A PUT that loses a race commits nothing

## Problem

Three percent of the farm's operations publish one of a few contended names. Only one of the racing commits wins in each round trip, and the others retry. In a closed loop with 3 kB objects, the p99 of these calls was 4.0 s at 72d6f97, and still 1.4 s
once a retry no longer sent the body again.

## Options

| option | verdict |
|---|---|
| Keep the existing file, and answer at once | Wrong: an action cache entry may be overwritten with other content |
| Give up when the commit finds the name changed | Wrong: the expected value may come from the host's cache, so the change may be older than the call |
| Give up when two validated loads of this call find different files | Wrong if the other call was conditional, or if the name was removed and inserted again: its result depended on what it replaced |
| **The same, and the bucket's version is unchanged** | Chosen. Every call that depends on the replaced file changes that version |

The call is then linearized immediately before the one that replaced the file, so no reader could have seen it. Sticky directories and directories of the base image are excluded, and the directory's own version must be unchanged, since it covers the permissions.

## Result

The p99 of racing calls in that loop is 53 to 130 ms, the same as for other publishes.

The first version leaked the blocks of a skipped call. The simulator found that at seed 11,714; no other test had.
