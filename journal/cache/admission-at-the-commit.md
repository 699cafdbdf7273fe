# A listener's checks hold at the commit

## The problem

A listener checked the token and the client's connection before a change began. The change then waited for a slot, for the throttle, for the pool and for its retries, and committed without another check.
Three bugs followed: [an abandoned update](../bugs/abandoned-grpc-update-overwrites-later-result.md), [a revoked token](../bugs/revoked-token-stores-after-prune.md) and [a listener without the first token](../bugs/listener-stays-open-after-first-token.md).

## Options

| Option | Verdict |
|---|---|
| Check again after each wait | The pause can come after any check, including the last |
| Add the token table's version to the write set | Every upload of the farm would write one word |
| Run the check in `Volume` for every writing transaction | It would also refuse the renewal of directory times that follows a commit |
| Check at the end of each attempt, and let `token revoke` store the root directory | Chosen |

Each change of a path already depends on the version of the root, through a path guard. `token revoke` appends its line, waits for the second in which a listener may use an old table, and then stores the root with `kInvalidating`.
An attempt that loaded the root before that store fails. One that loaded it afterwards checks the token later still, against a table that has the revocation.

Writing only the path guards is not enough: a commit that assumes an unchanged path retags its guard unconditionally, and compares only the directories.

## The check must not wait inside the attempt

The first idea was to wait for the token table in the attempt. That can deadlock: the attempts hold all writers, and the poll of the table needs one to finish the root's invalidation.

The second was to leave the attempt, wait, and repeat it. If one poll takes a second, no table is ever recent enough without a wait, so the change would never commit.

`AdmissionCheck` therefore remembers the version of the root that the refused attempt has loaded. The check that waits follows that load, so it admits every later attempt with the same version. Both failures are by reasoning, and were not built.

## Cost

- A change takes one more check of its token and one more `poll` in each attempt. `UpdateActionResult` polls its completion queue too.
- `token create` and `token revoke` need one more commit, on all partitions.
- A listener without `--allow-anonymous` now needs the token table's partition even if the pool has no token. A stall of that partition for over a second delays all its requests, as it did those with a token.
  An unchanged barrier count in any copy of the root could confirm the table instead. That is not built.

## What remains

A commit that has left the listener before its client closed can still arrive late. The same daemon waits for it. Another host's unconditional `PUT` that loses a race to it counts as overwritten.
A remote client that has half-closed its connection is probed once, so its later close is not noticed. Both changes have an unknown outcome for their clients, so either order is linearizable.
