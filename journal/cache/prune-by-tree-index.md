# `prune --created-*` decides by the tree index

A scan misses what moves from a directory that it has not listed into one that it has. [The first fix](../bugs/prune-misses-repeatedly-moved-entry.md) compared the change times of files and directories in two table scans.
Three later fixes refined which moves count, and two scripts stayed open, because a user's table scan lacks the directories of others:

| Script | Symptom |
|---|---|
| `operations/user_prune_misses_own_entry_in_moved_directory` | Exit status 0 with an entry left. Another user's directory moved, unseen |
| `access/user_prune_fails_beside_moves_in_own_home` | Exit status 1 for an idle tree. A move below an unseen ancestor had to count as a move in the tree |

Each refinement traded one symptom for the other. But no directory can leave or enter a cache tree, and each file's record has the index of its tree for the budget.
So the daemon now answers the actual question, whether a file is below the pruned directory, in the transaction that reads the inode:

| The file's index | Location |
|---|---|
| That of a tree whose root is the directory or below it | Below. The file remains until it is gone, or a scan has seen it as no entry |
| That of any other tree than the directory's, or 0 while the directory is in a tree | Outside |
| Otherwise, or the file has links in two trees, or a tree awaits a count | Unknown. The comparison of change times still decides |

| Option | Verdict |
|---|---|
| Take the nested trees from the directory scan | A root can move, so the scan can miss it like any directory. The daemon loads the root's ancestors |
| Count the tree first, since older files have the index 0 | One more walk, and `prune` would complete another user's `cache create`. The tree's record already tells whether it has been counted |
| Give a user only the count of other users' files | A count cannot be matched with the files that a scan saw as no entries. Repeated queries would reveal as much as the inode numbers, which open nothing |
| Show a user all directories | It would reveal the shape of the whole pool, and keep the reasoning about moves |

**Limits.** A count is a walk too. A file that is older than its tree, and whose directory moved during every count so far, keeps the index 0 and is taken for outside.
A matching file below a mount point is never seen, so the exit status is 1.

## `--max-size` and `--max-age`

These missed a moving directory too, and exited with 0. Verifying each file would cost a transaction for each, but a file that is renamed during a scan is as new as one that is published during it. So only directories matter.
If the directory move word has changed during the scan, one table scan looks for a directory below the root that the scan lacks. A further scan follows until none is missing.
Repeating the scan after any move in the pool was simpler, and would have multiplied the time of each run beside builds that rename directories.
The first version took a directory below a mount point for a missed one, and would have failed beside any rename.

Tests: the two scripts, `PruneMoveTest` and `ListInodeVersionsTest`.

## An attempt at another user's entries

[This patch](../bugs/prune-sees-all-inodes.patch) gives a user the same table scan as root. `unprivileged_prune_misses_moved_entry_of_other_user` then passed 2 of 2 runs, and had failed 2 of 2.
But every user could read the times, the origins and the directory structure of all private directories, and `ListInodeVersionsTest.UserSeesOnlyTheNumbersOfOtherUsersFilesBelowTheDirectory` failed. It was not kept.
Hashes in place of the times, only for the pruned directory's tree, were not built. They would still show that tree's structure and activity, and leave the bug outside trees.
