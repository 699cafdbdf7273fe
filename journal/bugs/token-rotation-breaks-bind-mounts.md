# Rotating the pool's token gave EIO in bind mounts

The [procedure](../servers/pool-token-rotation.md) gave a host the new token by `mount --replace`. A container's bind mount stays on the old daemon, which had only the old token, and failed once the servers dropped that.

| Option | Verdict |
|---|---|
| A step that waits until the old daemons have exited | A rotation would last as long as the oldest container |
| Reload on a signal | The operator would have to find the replaced daemons |
| Read the file for each connection | Adds file access to every reconnection, and fails if the file is replaced before the servers know the token |
| Read the file again after a refusal | Chosen. No host restarts at all |

All copies of a key share the reloaded value, so a server logs few refusals for each host. A pipe cannot be read again, and a server with two tokens does not reload.
The test is `TokenRotationTest.RunningHostReloadsItsTokenFile`.
