# Testing a rolling upgrade with two builds

The levels were tested only with `POOLFS_TEST_HIGHEST_LEVEL`, which makes one program claim a later level. That shows the negotiation, but no real difference.
It could not show, for example, that a status of level 0 is shorter than one of level 1, and that the decoder required the full size.

| Option | Why not, or why |
|---|---|
| Keep the previous binary in the repository | 88 MB, and it depends on the distribution's libraries |
| The fault test with two builds | It starts its daemons through `poolfs cluster`, which has one binary, and serves pairs with `--peer`, not the ring that the manual describes |
| **A recorded history** | The recorder starts each process itself, uses `--machines`, and has every fault. Its checker already knows restarts and `mount --replace` |

`tests/history/run-upgrade` creates the pool with the previous release, and then follows the manual beside the random faults: upgrade, rollback, a refused activation, upgrade, activation.
A server or host that a fault kills restarts with the release that it had. Host 0 has no faults and runs the new release from the start, and so do all commands and `poolfs run`.

The first run passed: 64,163 calls in 29 s, with 9 restarts and 6 replacements, on a loaded machine. Building the previous release took 25 s with a warm ccache. The binary is cached under its commit.
The history is serial like the others, since its checker rejects a stall that no fault explains.
