# bench took a list of gRPC URLs for one instance name

**Who found it.** Independent testing of the gRPC listener, on a heavily loaded machine.

**How it showed.** `poolfs bench grpc://A/x,grpc://B/x` succeeded, used only A, and created a directory `x,grpc:`.

**Cause.** Only HTTP URLs were split at commas.

**Fix.** A gRPC URL with a comma is refused, and the message names separate arguments.

**Rejected.** Splitting the list. For HTTP it selects shards by key, and Bazel has one gRPC endpoint.

**Test.** `GrpcListenerTest.BenchRefusesAListOfUrls`.
