# The history checker reported a load through a mapping on a full pool

**How it showed.** `tests/history/run POOLFS replicated --size=200M --fill=yes` reported an unexpected EFAULT for `slot_verify`, without any fault.

**Cause.** That call loaded from a mapping of a file that was open with `O_RDWR`, while other calls got ENOSPC. The kernel reports no store, so such a fault [reserves its page's block](../../docs/guide/mount.md#mappings), and fails on a full pool.
The client lets the kernel copy, which turns the SIGBUS into EFAULT. The checker excused that for the stores of this workload, and not for its loads.

On one mapped host, 3 of 3 runs confirmed it:

| Pool | Descriptor | Load |
|---|---|---|
| Full | `O_RDONLY` | Succeeds |
| Full | `O_RDWR` | EFAULT |
| With free blocks | `O_RDWR` | Succeeds |

**Fix.** With `--fill`, the checker excuses EFAULT for that load too, but not for the `pread` of the same workload. The record then had no violation. The product is unchanged.
