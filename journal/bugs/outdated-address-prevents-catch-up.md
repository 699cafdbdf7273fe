# A server kept its connection to the wrong machine after an outdated name resolution

**Who found it.** Independent testing of changes to a running pool named it as a lead from reading, and a script confirmed it.

**How it showed.** While a machine was stopped, its name resolved to another machine for 3 s. After it had restarted, four of six partitions kept one copy, and the other two had no arbiter, without end.

**Cause.** A server resolves a name only when it connects. The wrong machine answered every request, as a replica of another partition or as an arbiter, so the connection never failed.

**Fix.** While its member cannot fail over, a replica resolves the name of each link every 2 s, and reconnects if the address has changed. [Hosts](address-of-another-member-stops-mount.md) close the connection at another member's status.

| Option | Why not |
|---|---|
| Reconnect at another member's status, as hosts do | Any server is a valid arbiter, so an arbiter's reply shows no mismatch |
| Reconnect periodically | An outage of the name service would end working links |
| Resolve periodically, also while redundant | A resolution can block for seconds, which would delay a claim |

**Test.** `tests/regressions/machines/outdated_address_of_partner_prevents_catch_up.py`.

**Cost.** About one name resolution a second for each replica of a member that is not redundant.
