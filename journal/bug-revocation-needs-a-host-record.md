# `token revoke` needs a free host record (open)

If live hosts use all of `--max-hosts`, the command cannot join. It fails, says that the token stays valid, and names the remedy. `token create`, `token list`, `prune --pool` and `origin --pool` fail too.

A revocation is an append, and a transaction needs the descriptors, the reservation and the hazard slots of a host record. None of these options is built:

| Option | Obstacle |
|---|---|
| One further record, for commands only | Changes the format and the meaning of `max_hosts`, and existing pools lack it |
| Daemons leave the last record free in a pool with tokens | Refuses a start that `--max-hosts` permits, also that of `mount --replace` |
| Fence a gateway | Not safe for a live host that maps the pool |
| Ask a listener to append | Needs an administrator's credential, and a listener that may write |
| A global word with the token's ID, which needs no record to write | Each poll must load it, and some host must move it into the table. This is the most promising one |

The expected failure is `tests/regressions/cache/revocation_fails_without_free_host_record.py`.
