# A server of an earlier level served after the activation

**Who found it.** Independent testing of rolling upgrades.

**How it showed.** After `upgrade --activate`, a server of the earlier level started on an empty machine, or on one without member 0. It caught up, and became a primary.

**Cause.** The [level word](../servers/active-level.md) is in member 0, and a server checked it only when it opened that member's file.

**Fix.** A replica of member 0 names the active level in its status, and as a primary it lets no earlier level join.
A server with `--machines` asks member 0 before it listens. Every replicated server then asks twice a second until the primary has answered, since all servers may start together.
It exits with both levels if it lacks the active one. One answer suffices, because the activation refuses while a server of an earlier level runs.

| Other option | Verdict |
|---|---|
| Check the file after the catch-up | It covers only member 0, and the server has a ticket by then |
| Pass the level from peer to peer | From six machines on, no data machine has a peer with member 0 |
| Wait for member 0 before any role | A data member could not recover while member 0 is down |
| Store the level in every member | Data members have no global words, and the activation would no longer be one CAS |

**What remains.** A server of a data member that runs without `--machines` knows no address of member 0. A feature of a later level must therefore still check the version of its connection.

**Test.** `tests/regressions/servers/earlier_level_server_serves_after_activation.py`.
