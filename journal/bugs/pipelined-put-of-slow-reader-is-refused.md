# A pipelined PUT of a slow reader got 400

**Who found it.** Independent testing of recent fixes. No release had it.

**How it showed.** A remote client pipelined a GET of 200 kB and two PUTs, and began to read after 7 s. The statuses were 200, 400 and 201.

**Cause.** [The probe for a closed client](unread-request-overwrites-later-put.md) was queued behind the unread response, and its timeout counted as a close.

**Fix.** A zero receive window without a reset counts as an open client, since a socket that is closed with unread data sends a reset.
The probe is sent only into an empty send queue, so that it is not split. If the client acknowledges nothing for 5 s although its window is open, its state is unknown:
the change is not executed, and the status is 503, which a client may repeat.

**Test.** `regressions/connectors/pipelined_put_of_slow_reader_is_refused`, and `unacknowledged_probe_gives_client_error` for the 503.

**Limit.** As with a FIN, the check misses a close whose reset is still in the network, or was lost.

**Rejected.** Waiting without a timeout lets a vanished client block later requests for the path.
