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

## Every case of a failed host

The manual had these details at 3dff1cef, and now has a summary.

No host waits for another, so a failed host is never urgent. It holds its record, its reservations and,
for one lease (`mkfs --lease`, 120 s by default), its file locks and the removed files that it had open.

| state | meaning |
|---|---|
| `live` | Its heartbeat has moved within the lease. |
| `expired` | Its locks are broken, and its removed files are freed. It becomes live again if it resumes, so it keeps its record and reservations. |
| `fenced` | A remote host whose connections the server has yet to close. |
| `dead` | It can never write again. The next host that sees this recovers its space and frees its record. |

| event | what to do |
|---|---|
| A mount crashed or was killed | Restart it. Any mount on the same machine recovers the old record, but that of a remote host only through the memory server. |
| A host was paused or cut off | Nothing. If it expired, files that were removed meanwhile give ESTALE, and handles with broken locks give EIO. |
| A machine that uses the memory server is gone | Nothing: another remote host fences it after ten leases, or after one if a new host needs its record. If no host has run since, that mount first waits 10 s for it to reconnect. `poolfs fence tcp://HOST:PORT INDEX` does so at once, and is always safe. |
| A machine that maps the pool lost power, crashed or is gone for good | It can mount again at once, in a new record. Free the old one with `poolfs fence POOL INDEX --powered-off`; `status` shows the index. |
| A machine that maps the pool does not respond, and may only be paused | Nothing. `poolfs fence POOL INDEX` expires it before its lease ends, and is always safe. |

For runners that vanish without an unmount, `--max-hosts` must exceed the running ones plus those that vanish within a lease.
The default of 256 suffices for one a second.

`fence` ends by counting each cache tree, whose size may lack the last writes of the host.

Nothing can stop the stores of a mapped host, so its memory is reused only if its process is known to be gone.
A mount proves that by its lock on `/dev/shm/poolfs-host-*`, which only the same machine can test, until it reboots. If that file is deleted, or
a container has a private `/dev/shm`, a crashed mount needs `--powered-off` too.

**A mapped host that resumes after `fence --powered-off` corrupts the pool.** `fence` refuses a host that still sends heartbeats or still exists on this machine.
It cannot tell a paused host or a suspended virtual machine elsewhere from a dead one.
If such a host resumes after `mkfs --force`, it finishes the store that it was paused in, and then fails every call with EIO.
