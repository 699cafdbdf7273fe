# A pool of two partitions could not get its second copy

**Who found it.** Independent testing of machine changes.

**How it showed.** "Add the second copy to a pool" needs three machines. Each server exited with "--partitions is 2, but each of the 3 machines needs one".

**Cause.** A check for new pools also applied to existing ones. Besides, a machine without files assumes the default count if it starts first, and then refused the pool's smaller count.

**Fix.** Only a `--partitions` that no existing pool has is checked against the machine count. A machine may have no primary, or no replica. An assumed count may exceed the pool's, since the placement of a member does not depend on it.
`machine remove --add` compares the new machine count with the old one, so that it can replace a machine of such a pool.

**Test.** `tests/regressions/machines/second_copy_of_partitioned_pool_is_refused.py`.

**Cost.** None.
