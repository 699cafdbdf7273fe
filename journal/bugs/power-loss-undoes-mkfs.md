# A power loss undid `mkfs`

Found by independent testing of durable pools.

**How it showed.** The pool file was missing after a power loss that followed a successful `mkfs`.

**Cause.** The file was synchronized, but not the directory in which it then got its name.

**Fix.** `publish_file()` synchronizes the directory. That also covers the new file of a replica.

**Cost.** One flush for each new file.

**Test.** `tests/regressions/disks/power_loss_undoes_mkfs.py`, which fails without the fix.
