# One reboot kept the last listed machine out for good

**Who found it.** Independent testing of the operator's tools.

**How it showed.** Two of the three listed machines of a pool in memory had been replaced, and the third rebooted. It waited for the removed machines. Its partitions kept one copy, and new mounts failed.

**Cause.** Servers only pulled the machine table, and a machine without files knows only its `--machines`.

**Fix.** A primary without a backup [sends the table](removed-machines-create-second-pool.md) to its partner's machine, if that has no pool.
A replica without a role sends none. It may be on a removed machine with an old table, whose former partner now waits for another pool.

**Test.** `tests/regressions/machines/last_listed_machine_never_rejoins_after_reboot.py`.

**Cost.** Five requests a second to the machine of a missing backup.
