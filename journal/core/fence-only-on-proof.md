# A mapped host's memory is reused only on proof

Two scripts corrupted a pool, or could, by the same step: a paused mapped host was declared dead, and its reservations got a new owner.

| Script | The evidence that was taken for proof |
|---|---|
| [`fenced_mapped_host_overwrites_data`](../bugs/fenced-mapped-host-can-commit.md) | `poolfs fence` from another machine, and a second without a heartbeat |
| [`cloned_disk_fences_paused_host`](../bugs/cloned-disk-fences-paused-host.md) | [A file from an earlier boot](reboot-proof.md), which a clone of the disk has too |

Both journal entries had concluded that software cannot fix this, since any check precedes the store. That is true of the paused host, and misses the other side: nobody has to reuse its memory.

| Option | Verdict |
|---|---|
| Recover the record, but keep its reserved blocks | A resumed host also stores into its descriptors, status words and hazard slots, so the whole record must wait |
| A new state, "quarantined" | `expired` is that state already: locks are broken, hazard slots are ignored, and nothing is reused |
| Recover after a long timeout | A suspended virtual machine outlasts any timeout (R10) |
| Never recover without the state file | `mkfs --force`, `upgrade` and unpinning need the record gone, and a pool has at most 256 |
| **Expire by default, and recover with `--powered-off`** | Chosen. The operator states a fact that only the operator can know, and the plain command is always safe |

A damaged record has no trustworthy state to expire, so `fence` refuses it without proof or the option.

The cost is that a power loss leaks one record and its reservations until somebody runs the command. A leaked record is better than a corrupt pool.
`status`, the alert `PoolfsHostExpired`, and the messages of EUSERS, `mkfs` and `pin` name the command. A remote host is not affected, since the server stops its stores.

A false `--powered-off` still corrupts the pool. `ReformatTest.FencedHostThatResumesStopsWithoutAStore` shows what is left of the defence then.

Tests: the two scripts, `RebootTest.RecordOfAnEarlierBootNeedsPoweredOff`, which replaces the test that demanded the automatic recovery, and `HostFailureTest.HostWithoutEvidenceOfDeathNeedsFence`.
