# The leads on servers and replicas

Each lead has a class: loss, wrong answer, or fails or waits. Each of the first two classes got an attempt.

| Lead | Class | Outcome |
|---|---|---|
| `upgrade --base-checksums` may checksum a primary's damaged page | Wrong answer | Reproduced at the first attempt, and [fixed](../bugs/base-checksums-cover-damage-of-primary.md) |
| An old machine that restarted without its files reverted a move | Fails or waits | No fix exists; see below |
| If another pool's file is copied over that of a running replica, new mounts fail although its partner serves | Fails or waits | [Fixed](../bugs/reused-machine-gives-another-pool.md) for `--machines`. The URL of a pair names two pools with one address each, so a new host cannot know which one is meant, and refuses |
| Two failures in the last milliseconds of a move need `poolfs promote` | Fails or waits | Open. The simulator reaches that state, and checks that the promotion loses nothing |
| Stalls of 2 to 5 s, and failovers without a fault | Fails or waits | Not attempted. A false failover costs a catch-up, and no data |
| The first join does not notice a server of version 1.1 on another machine with the same DAX device, or one that starts at that instant | Wrong answer, since hosts of 1.1 ignore path guards | The pool does not show that server; [see below](#an-older-server-on-another-machine) |

## An old machine without its files reverts a move

The old machine starts with its old command line and no files. That is exactly the documented way to move back to it, and the [remedy](../bugs/move-back-to-retired-files-never-starts.md) for a retired spare.
The retirement is recorded in the files, which are gone. The remaining servers could remember the address, but they would then refuse an intended move back, whose inputs are the same.

Nothing is lost: the reverting move is an ordinary one, and retires the new machine only after the old one has caught up. The operator's risk is to stop the old machine afterwards, which is a single failure,
and the retired new machine then rejoins as a spare. Stopping the old machine's service for good after the move avoids it.

## An older server on another machine

No DAX device was available. Mount and PID namespaces do not stand in for two machines, since a file lock belongs to the inode. An overlay does: its file shares the pages of the upper file, but not its locks.
In each run, version 1.2.0 served the pool, and its remote host was paused and fenced before the first join.

| The first join | Result |
|---|---|
| Sees the server's lock | Refused: "its memory server runs an older version" |
| Does not see it, since the server has opened the file through an overlay | Refused: the dirty flag names another file, so the pool counts as a copy |
| Ignores it, as a build from before [that check](../bugs/fenced-previous-release-rejoins-upgraded-pool.md) does | It succeeds. The older host then rejoins and writes |

So a pool file gives an error either way, and the third row is what a device would do.

**Why the join cannot notice it.** An idle server of version 1.2.0 changed 8 bytes of a pool file: its process slot, the dirty flag and the trailer. A device has no process slots, and its flag has only a generation, which names no version and stays after the server's stop (read).
So the device holds the same bytes whether that server is idle or gone, and it is all that the two machines share. The join must succeed in the second case, and a released server cannot be made to store more. The same holds for a server that starts just after the check.

The only alternative is the operator's confirmation at each device's first join, which would repeat the first step of the upgrade procedure: stop all servers. A host of version 1.1 that is still joined does show in the pool, and [the join is then refused](../bugs/previous-release-joins-beside-current-one.md).
