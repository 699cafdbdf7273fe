# Commit marks

## The problem

A power loss may tear the last group of a log, so the recovery drops an invalid last group. Damage to a confirmed last group looked the same.
With two current copies, [the longer history wins](../bugs/restored-durable-primary-overwrites-backup.md). With one, a flipped bit silently erased a confirmed rename.
A second flush had been rejected for its cost.

## Options

Only the last one was built.

| Option | Verdict |
|---|---|
| An empty group after 100 ms without changes | It is free, but a crash under load always falls within those 100 ms |
| An empty group without a flush | It covers a kill, and no power loss |
| Write each group twice in one flush | It would repair the damage too, but doubles the log's traffic. Version 1.3.0 would refuse a torn first copy before a valid second one |
| A parity block for each group | It needs a checksum for each block, and so a new format |
| A flushed empty group after every group | It doubles the flushes of replicas, which do not need it |
| **The same, only while the server has the only current copy** | Complete for damage to the group, in the existing format |

A replica switches the marks on before it stores the state `kSole`. That record is flushed before any reply is released, so its group proves all earlier ones.
Damage to both a group and its mark still looks like an interrupted write. So does damage to the last group of a paired replica whose partner is lost at the same time.

The first version counted the mark's block only when it was written. The used size then crossed the threshold of a checkpoint outside a change, no checkpoint was requested, and the simulator stopped at its first seed. The open group now includes its mark.

## Cost

A change waits for two flushes in place of one, and a group takes 4 KiB more. Paired replicas are unaffected.
These are three alternating runs of `mkdir` through a mount of a single server, on ext4 in a virtual machine with 32 cores and a load average of 40. They are too noisy to show more than the direction.

| | Version 1.3.0 | With commit marks |
|---|---|---|
| One thread, p50 in ms | 1.60, 2.54, 1.48 | 2.98, 2.97, 2.19 |
| 16 threads, calls/s | 1,079, 925, 1,711 | 820, 1,638, 576 |

Under load, the next group could serve as the mark. That was not built.

Test: `tests/regressions/disks/damaged_last_group_of_only_copy_is_dropped.py`, which fails for version 1.3.0.
