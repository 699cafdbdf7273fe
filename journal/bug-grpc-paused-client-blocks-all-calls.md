# One paused client blocked the gRPC listener

**Who found it.** Independent testing of the gRPC listener, on a heavily loaded machine.

**How it showed.** A client started 1,100 downloads and got SIGSTOP. Another client's `GetCapabilities` had no answer within 20 s.

**Cause.** A call keeps one of 1,024 threads while it waits for its client, and did so for the whole idle timeout.

**Fix.** A waiting call checks each second whether all threads are taken. It then closes its connection, if it has waited for 5 s without traffic there. The other client now has its answer after 3.2 s.

**Rejected.** A limit for each client address: a proxy or a NAT gives a whole farm one address. Cancelling only the call: the library completes a cancellation only after the pending write, and the connection's queued calls would take the thread. Calls without a thread: every method would become a state machine.

**Limit.** A client that stalls 1,024 calls and keeps traffic on all their connections still delays the others for the idle timeout.

**Test.** `GrpcShutdownTest.SaturatedListenerClosesStalledConnections`.
