# Overlapping writes into reserved blocks gave ENOSPC

**Who found it.** Independent testing of the [fix for a killed writer](reservation-is-lost-with-killed-writer.md).

**How it showed.** On a full pool, a small write into a range of `fallocate` failed while another host wrote 1 MiB around it.

**Cause.** The blocks that the large write had borrowed were holes meanwhile, so the small one counted as unreserved.

**Fix.** A write to a hole reads the hosts' loan records before it gives up.

**Test.** `tests/regressions/operations/overlapping_reserved_writes_give_enospc.py`.
