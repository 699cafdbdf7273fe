# An ID identifies a pool, and an address never does

**The problem.** A URL names machines, and nobody has to edit it. But machines are removed and reused, and containers exchange addresses. Version 1.3.0 then [mounted another pool](../bugs/reused-machine-gives-another-pool.md), or [gave up on its own](../bugs/address-of-another-member-stops-mount.md).

## Opening a pool

A new host has only the URL, so it must infer which pool is meant.

| Option | Result |
|---|---|
| The pool's ID in the URL | Exact, but does nothing for the URLs that exist |
| Wait for every machine | A removed machine is stopped for good, and its URL must keep working |
| Ignore a machine that the others' table has removed | Symmetric: each pool's table lacks the other's machine |
| A majority of the replies | One running machine must suffice, and two reused ones would outvote it |
| Also count the `--machines` of each server, in a new field | Planned, and dropped: a removed machine can be added to another pool without an edit of its list, and that pool would then know every machine |
| **The pool that knows the most machines of the URL** | Chosen |

A pool *knows* a machine that has replied with its ID, that is in its table, or that is the source of a partition's latest move. So a removed machine usually still counts for the pool that removed it.

1. If one pool knows all machines, the host goes on after 200 ms, as before. A majority does not suffice for that: two reused machines would win against a slow third.
2. Otherwise every machine gets its whole timeout. The pool that knows the most wins, and a tie is refused.
3. If a machine stays silent, and the winner knows at most half, the silent one may have the intended pool. A refused connection is no evidence either, since its server may be restarting.
   The host then requires a replica at the position and the file index that a pool created with this URL would have. Later machines have other file indexes.

**What stays ambiguous.** Suppose that a reused machine is an initial machine of the other pool, at the same position of its list, and that all other machines of the URL are silent.
Its reply then equals that of the own pool after two replacements under new names, which must be accepted. No rule can tell them apart. Different tokens do.

## Running hosts

A host knows the identity of each member: the pool's ID, the member's index and its size. Each poll compares it, before the host uses a table or an announced address from that server.

The first design treated every mismatch as an unreachable server. A mount would then wait without end after its pool was created anew, where version 1.3.0 fails at once and names the cause.
So a member counts as replaced once both replicas of its latest pair have another pool's ID, and no replica of any member answers. Any replica that answers may yet announce the member's new addresses.

A member index in the handshake would need a level, and would not help with the servers of 1.3.0. A status request after the failed handshake gives the same answer from every release.
