# A copy that is torn within one clock tick is accepted

Open. [The design of the dirty flag](pool-identity.md) admitted it, and a script confirmed it. The copy begins, the only mount is stopped within the same tick, the copy is written back under
it, and the mount is killed. The kernel then marks the restored process slot, and the generation has not changed.

These fixes were examined by reading, and none was built:

| Fix | Why it fails |
|---|---|
| Raise the generation for each batch | The copy can read one page before a batch's first store, and another after its second. A process that is stopped there has raised nothing since, exactly like one whose file is intact |
| Raise it between any two stores | Each store of every host would take a CAS on one word, and a system call for the slot's lock |
| Forbid the overwrite | A file that other processes map for writing can have no lease, and Linux has no mandatory locks |
| A content checksum, as for replicas | It needs one mutex for all writers, and is invalid in a process that stopped inside a batch |

Test, expected to fail: `tests/regressions/servers/torn_copy_within_one_tick_is_accepted.py`.
