# `token revoke` failed on a full pool

A leaked token could fill a tree without a budget. Its revocation is an append, which then found no free block, so the token stayed valid.

| Option | Verdict |
|---|---|
| Evict entries after ENOSPC | The token's holder takes the space again, and the pool may be full of other data |
| Revoke by a change that needs no block, such as a truncation | Not possible for one token in a log |
| Reserve the space with `fallocate` | Chosen |

`token create` reserves its own line and one revocation for each valid token. It adds a block, since a file keeps its spare blocks only while it has an unwritten one, and an append to a written block needs a spare.
The table therefore takes about 18 blocks in place of 1. A repeated revocation used to append a line, which would use up the reservation, so it now writes nothing.

The first fix missed imported pools: an export has no reservations, and a trial with one failed as before. `import` now reserves the space. A pool whose records were exhausted too, by 8,186 small objects, still revoked.
The tests are `AuthorizerTest.FullPoolRevokesEveryToken` and `AccessCommandTest.ExportKeepsTokensAndOrigins`.
