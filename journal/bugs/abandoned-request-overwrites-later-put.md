# A killed client's request undid a later PUT

**Who found it.** Independent testing of the clients.

**How it showed.** While the server was paused, a client was killed after sending its PUT or DELETE, and another stored the same name. In 28 of 60 rounds, the confirmed object was gone afterwards.

**Cause.** Both requests waited for the server, and then raced.

**Fix.** A request first waits for each earlier change of its path whose client has closed the connection.

**Test.** `tests/regressions/connectors/abandoned_request_overwrites_later_put.py`.

**Rejected.** Cancelling on a hang-up would fail half-closed clients, which look the same, and a commit may be in the network already. Running all changes of a path in order would serialize the races for one name.

**Limit.** Calls on the mount are not ordered after such a request. A request that the listener has not read yet was [another bug](unread-request-overwrites-later-put.md).
