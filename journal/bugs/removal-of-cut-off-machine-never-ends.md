# The removal of a machine that reached only the command never ended

**Who found it.** Independent testing of machine changes.

**How it showed.** The removed machine was cut off from the servers, but answered the command. That made one move, and then waited without a cause. Three partitions kept one copy.

**Cause.** A move ended only when its source had stopped, which the source does after it has seen two copies itself.

**Fix.** A move ends when its two listed replicas are redundant. The command gives a source that the primary reaches 5 s to remove its file.
The same mistake was in two other decisions: whether a replica on a removed machine is lost, and whether a move lacks an arbiter. Both now follow the primary's view too.

**Test.** `tests/regressions/machines/removal_of_cut_off_machine_never_ends.py`.

**Cost.** None.
