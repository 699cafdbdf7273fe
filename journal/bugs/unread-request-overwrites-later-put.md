# A killed client's unread request undid a later PUT

**Who found it.** An independent review of the changed tests.

**How it showed.** While the daemon was paused, a client sent a PUT or DELETE and was killed, and another stored the same name. After that PUT's 201, the first request took effect, in 20 of 20 runs.

**Cause.** [A request waits](abandoned-request-overwrites-later-put.md) only for abandoned changes whose headers the listener has read.

**Fix.** A change checks its client after it has entered the change table and received its body. If the client has closed by then, the change is dropped. If it closes later, every later request finds the entry.
A FIN does not tell `close` from `shutdown(SHUT_WR)`. So after a FIN, the listener looks up a local client's socket, which has no inode once it is closed.
It sends a remote client `100 Continue`, which a half-closed socket acknowledges and a closed one resets.

The first version looked only for the FIN. Independent testing showed that it can be queued behind a pipelined request of 1 MiB, so unread input now leads to the same check.
It can still miss a remote client that pipelines with HTTP/1.0, or whose next bytes are in the network at that instant.

**Test.** `regressions/connectors/unread_request_overwrites_later_put`, and `unread_request_overwrites_put_of_other_host`, which needs no race, and also has remote, pipelining and half-closed clients.

**Cost.** One `poll` for each change, and a round trip for a half-closed remote client. HTTP/1.0 forbids interim responses, so such a client's change is refused with 400 if it uses that version.
If a remote client vanishes after its FIN, requests for that path wait for up to 5 s. A client that closes without reading the response no longer stores its object reliably, which was never promised.

**Rejected.** Waiting for every closed connection with unread input needs a barrier for the accept queue too, and does not protect a PUT through another host.

**Wrong guess.** The script's first version missed the bug, with a local connection that the listener had not accepted yet: the identification of its user refuses a closed socket.
