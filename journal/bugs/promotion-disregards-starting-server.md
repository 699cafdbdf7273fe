# `promote --force` overwrote the later file of a starting server

**Who found it.** Independent testing of machine changes.

**How it showed.** One server still read its first file when `promote --force` ran. The command refused for member 0, but promoted the older file of member 4. Mounts then refused the pool.

**Cause.** The command takes a refused connection for a stopped server. A server opened each port only after it had read the earlier files, and closed a port whenever it opened that file again.

**Fix.** A `Listener` now outlasts its server. All ports are open before the first log is replayed, so the earlier steps of a start read superblocks with `pread`.

| What a port does without its server | Against |
|---|---|
| Leaves the connections in the kernel's queue | Connections stay there after their clients have timed out. Polling hosts would fill its 4,096 entries during a long start, and the machine would look lost |
| Closes each connection at once | `promote` could not tell that from a TCP proxy in front of a stopped server |
| **Accepts them, and keeps those that are still open** | One descriptor for each waiting client |

A server that has not loaded its machine table yet still counts as stopped. That step takes a few timeouts of 1 s and of the name service, whatever the size of the pool.
A server that does not know its name serves no file, so `promote` also refuses while such a server answers at a listed machine.

**Test.** `tests/regressions/machines/promote_disregards_starting_server.py`, and `promote_disregards_server_without_name.py` beside it.

**Cost.** A request to a replica that is starting waits for its timeout, where it was refused at once.
