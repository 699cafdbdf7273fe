# `serve --machines` ignored a changed `--size` and `--base`

**How it showed.** An operator changed both options, and restarted the servers one by one. Each started without a message, and the pool kept its size and its old toolchain.

**Cause.** The options are used only when no machine has a file, but the same command starts a server every time.

**Fix.** The server that creates the pool records its options in the superblock. A server compares its own with those before it serves its file, before it copies a missing file from a peer, and before it creates a further member. A mismatch ends it with the option, the pool's value and the remedy.
So no command that differs has ever served the pool, and a command that has served it always passes. An omitted option is no mismatch.

| Option | Verdict |
|---|---|
| Compare the base image with the directory | Only the first machine has it, and a later change of its content would refuse the unchanged command |
| Compare the geometry that the options give | A new default in a later version would refuse the unchanged command, and `--base` has no part in it |
| Record the options in a file beside the replica | A rolling reboot loses it together with the replica in `/dev/shm`, and the change would again be ignored |
| Only log the mismatch | The unit starts, so nobody reads the log |

A pool from an earlier version has no record, and its servers may have run with other values all along. They start, and log that `--size` and `--base` have no effect.
Recording in `mkfs` too was built first. But adding replication to an existing pool with the unit file of a new one is no change of options, and would have been refused.

The check before the creation of a member was missing at first. A third machine with its own `--lease` then served its member, never became a backup, and was refused at its next start.

**Test.** `regressions/servers/serve_ignores_changed_size_and_base`, and `RingTest.MachineWithAnotherCreationOptionCreatesNoMember`.
