# go-cache used a pruned entry after a refusal

A host with a local copy of a pruned entry got a hit if its GET was answered with 401, or with the 503 of overload. The first case follows from the documented response to a leak: revoke the token, and then prune.

`download_entry()` listed the errors that forbid the local entry, which were 404 and a malformed object. Tokens and overload added errors later, and each fell on the unsafe side.
It now lists those that allow it: no response, or a 5xx or 408 without `Retry-After`. Two more cases had the same cause. A failure of the local disk during a download counted as an outage, for the rest of the command.
A download that broke off fell back to the local entry, although the listener had begun to send an object that could differ. Both are now misses.

| Option | Verdict |
|---|---|
| Never use a local entry without the listener | Every command would rebuild everything in an outage |
| Repeat a lookup after `Retry-After` | Adds load to an overloaded listener, and a second to each lookup. Does not help with 401 |
| A miss, which keeps the local entry | Chosen |

The test is `GoCacheTest.RefusedLookupIsAMissDespiteALocalCopy`.

We first wrote that a client cannot tell an outage from a failed TLS handshake. It can: an expired certificate would have allowed every local entry for as long as nobody renewed it. A TLS error, or a response that is not HTTP, is now a miss, which
`GoCacheTest.FailedTlsHandshakeIsAMissDespiteALocalCopy` shows. Each lookup then repeats the handshake. A timeout still allows the local entry.
