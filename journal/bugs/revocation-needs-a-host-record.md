# `token revoke` needed a free host record

**How it showed.** If live hosts used all of `--max-hosts`, the command could not join, and a leaked token stayed valid until a daemon was stopped.

**Cause.** A revocation is an append, and a transaction needs the descriptors, the reservation and the hazard slots of a host record.

| Option | Verdict |
|---|---|
| One further record, for commands only | Changes the format and the meaning of `max_hosts`, and existing pools lack it |
| Daemons leave the last record free in a pool with tokens | Refuses a start that `--max-hosts` permits, also that of `mount --replace` |
| Fence a gateway | Not safe for a live host that maps the pool |
| Ask a listener over HTTP | Needs its address and an administrator's credential |
| A global word with the token's ID | A pool without partitions uses all 16 |
| A request in the reserved bytes of a host area, which needs no record to write | Chosen. Older programs never access those bytes |

**Fix.** After EUSERS, the command stores a hash of the name in that word. Each daemon with a listener loads it once a second, appends the revocation, and stores the outcome.
The token table stays the only source of a decision, so listeners of the previous release obey the revocation too.

- The load has its own thread. In the table's poll, an outage of the word's partition would delay every request of the listener.
- A request can outlive its command. It has the pool time, and does not revoke a token that was created later under the same name.
- The hash has 56 bits, since a mistyped name could have the shorter ID of another token.

**Cost.** One load a second for each daemon with a listener, in a pool with tokens. The command took about 7 s on a loaded machine, most of it in the failed join.
Without such a daemon that may write, it fails after 15 s and names the remedy. `token create`, `token list`, `prune --pool` and `origin --pool` still need a record.

**Tests.** `tests/regressions/cache/revocation_fails_without_free_host_record.py`, and `AccessCommandTest.UnansweredRevocationRequestSparesALaterToken`.
