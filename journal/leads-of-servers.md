# The leads on servers and replicas

Each lead has a class: loss, wrong answer, or fails or waits. Each of the first two classes got an attempt.

| Lead | Class | Outcome |
|---|---|---|
| `upgrade --base-checksums` may checksum a primary's damaged page | Wrong answer | Reproduced at the first attempt, and [fixed](bug-base-checksums-cover-damage-of-primary.md) |
| An old machine that restarted without its files reverted a move | Fails or waits | No fix exists; see below |
| If another pool's file is copied over that of a running replica, new mounts fail although its partner serves | Fails or waits | Open (read). The URL then names two pools, and a new host cannot know which one is meant, so it refuses with both addresses. Removing the foreign file ends that |
| Two failures in the last milliseconds of a move need `poolfs promote` | Fails or waits | Open. The simulator reaches that state, and checks that the promotion loses nothing |
| Stalls of 2 to 5 s, and failovers without a fault | Fails or waits | Not attempted. A false failover costs a catch-up, and no data |
| The first join does not notice a server of version 1.1 on another machine with the same DAX device, or one that starts at that instant | Wrong answer, since hosts of 1.1 ignore path guards | Not attempted: it needs two machines on one device. The evidence is a file lock, which a device does not share, and the released server stores nothing that shows its version (read). The upgrade procedure stops all servers first |

## An old machine without its files reverts a move

The old machine starts with its old command line and no files. That is exactly the documented way to move back to it, and the [remedy](bug-move-back-to-retired-files-never-starts.md) for a retired spare.
The retirement is recorded in the files, which are gone. The remaining servers could remember the address, but they would then refuse an intended move back, whose inputs are the same.

Nothing is lost: the reverting move is an ordinary one, and retires the new machine only after the old one has caught up. The operator's risk is to stop the old machine afterwards, which is a single failure,
and the retired new machine then rejoins as a spare. Stopping the old machine's service for good after the move avoids it.
