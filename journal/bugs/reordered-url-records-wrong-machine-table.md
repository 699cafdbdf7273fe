# A reordered URL recorded a wrong machine table

**Who found it.** Independent testing of `poolfs machine`.

**How it showed.** The first `machine add` got `tcp://cache2+cache1+cache0` for `--machines cache0,cache1,cache2`. In 3 of 3 runs it hung, no partition had an arbiter, and two servers exited at their restart.

**Cause.** Before the first change, the command derives the table from the order of the URL. It compared the file index of each replica, but not its member index.

**Fix.** The command refuses the URL if any replica that answers has another member index than the URL gives it.
Taking the order from one server's `--machines` would accept every URL, but that list may name machines that have been replaced since. Hosts refuse such a URL too.
A server still does not compare a received table with its files.

**Test.** `MachineTest.FirstChangeRefusesAUrlInAnotherOrder` in `tests/replication/machine_test.cc`.
