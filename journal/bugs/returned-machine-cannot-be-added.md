# A removed machine that had returned could not be added again

**Who found it.** Independent testing of machine changes.

**How it showed.** A machine was removed while it was cut off. When its replacement was lost, its unlisted replicas joined the sole primaries. `machine remove --add` then waited for a port that never opened.

**Cause.** A machine runs one replica of a partition, and the table gave it a second site. The first replica was removed only beside two other copies, which needed the second.

**Fix.** If the target's machine still runs a replica of the partition, `decide_move_step()` makes that one the target.
The first plan was only to remove the old file early, beside a single copy, which a server now does if no command acts. That alone would not end the wait if the old replica is the backup, as it is when it returns as a sole primary's partner. Reusing the file removes nothing, and copies only the chunks that differ.

**Test.** `tests/regressions/machines/returned_machine_cannot_be_added_again.py`.

**Cost.** None.
