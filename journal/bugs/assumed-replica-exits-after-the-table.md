# An empty server exited just after it had received the table

**Who found it.** `MachineTest.EmptyServerWithAnotherListRejoinsIfNoMachineAnswersAtItsStart` failed once, with random stalls of single threads.

**How it showed.** The server exited with `peer ...: is this process itself`.

**Cause.** A replica without a file ignores a wrong peer if a listed machine has a recorded table. When that table arrives, the assumed replicas first get new options,
which list no machines, and are stopped only then. A maintenance step between the two found no table, and a peer that was another port of its own server.
With a sleep of 200 ms there, the test failed 6 of 6 runs.

**Fix.** A leaving replica without a file ignores a wrong peer too. With the same sleep, 6 of 6 runs passed.

**Test.** `LeavingReplicaTest.IgnoresAWrongPeerWhileItHasNoFile`.
