# Removed machines created a second pool

**Who found it.** Independent testing of machine changes.

**How it showed.** Two of the three listed machines had been removed, but kept their service. All three rebooted, and lost their files in memory. They formatted a second pool while the first one served, and new mounts failed.

**Cause.** A creation asked only the listed machines, and servers only pulled the table, from the machines of their own list.

**Fix.** A primary without a backup polls its partner's machine five times a second, and sends the table if that has no pool. A creation needs two checks, 1 s apart, in which the same processes have neither a file nor a pool.

**What remains.** If the three machines are also cut off from the pool's other machines for that second, they create a pool. No protocol can prevent that.
They have no stored byte, and receive no message from another machine, so their inputs equal those of a first start, in which they must create a pool. Leaving out `--size` after the creation, or updating `--machines`, tells the two apart.

**Test.** `tests/regressions/machines/removed_machines_create_second_pool.py`.

**Cost.** The creation of a pool takes 1 s longer.
