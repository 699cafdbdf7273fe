# An abandoned `UpdateActionResult` replaced a later, confirmed result

**Who found it.** Independent testing of the connectors.

**How it showed.** While the server was paused, a client sent a result and disconnected. Another stored a different result, and got OK. 56 of 360 lookups then returned the abandoned one.

**Cause.** Only HTTP had the table of changes and the check for a closed client, and each listener had its own table.

**Fix.** One `ChangeTable` serves all listeners of a daemon. [Each attempt checks its client](../cache/admission-at-the-commit.md), so a conflict with a later change from any host or mount ends an abandoned one.
A gRPC call counts as abandoned after a cancellation or its deadline, or when its socket shows a FIN that the library has not read yet. Blobs need no order, since their content is their name.

**Test.** `tests/regressions/connectors/abandoned_grpc_update_overwrites_later_result.py`, and `abandoned_put_overwrites_other_host.py` for HTTP and two hosts.
