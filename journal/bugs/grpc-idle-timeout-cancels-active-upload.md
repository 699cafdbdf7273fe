# The idle timeout cancelled a gRPC client that was sending

**Who found it.** Independent testing of the gRPC listener, on a heavily loaded machine.

**How it showed.** A batch of 3 MiB at a steady 500 kB/s was cancelled by an idle timeout of 3 s. The access log recorded `INVALID_ARGUMENT`.

**Cause.** The library reports only whole messages, so the timeout applied to a message.

**Fix.** A waiting call reads from `TCP_INFO` when its connection last had data. That data may belong to another call, so it extends a wait to ten timeouts at most. A call that ends without a request is logged as `CANCELLED`.

**Rejected.** A timeout for the connection alone: an abandoned call on a busy connection would keep its thread forever.

**Also.** A call that the shutdown aborted was logged as `CANCELLED` or `UNAVAILABLE`, depending on where it was interrupted, so `AbortsAStalledCallAfterTheShutdownTimeout` failed in 8 of 9 runs. It is now always `CANCELLED`.

**Test.** `GrpcShutdownTest.ReceivesARequestForLongerThanTheIdleTimeout` and `CancelsACallWithoutARequestAfterTheIdleTimeout`.
