# A flood from several hosts emptied a protected tree

**Who found it.** Independent testing of eviction and `prune`.

**How it showed.** A share of 25% shrank to between 0 and 10%.

**Cause.** Each operation compared the share with a size that lacked the other hosts' evictions, and still held its own host's debt.

**Fix.** An operation first subtracts its candidates from the tree's record, in a commit that refuses at the share. A debt is no longer part of the unreported usage. A large unreported decrease also starts a round.

**Test.** `regressions/cache/flood_from_several_hosts_empties_protected_tree`, and `EvictionTest.HostsTogetherLeaveTheProtectedShare`.

**Cost.** One commit on the tree's record for each eviction step of an operation. A write outside the tree can get ENOSPC while another host still evicts the last surplus.

**What did not work.** The first claim counted the host's unreported usage but left it unreported, and a report that failed took its debt from the round's old size. One of three floods then left 23.3%: the pressure limit follows a record that is below the share.
