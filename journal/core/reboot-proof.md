# Proving that a machine has rebooted

Nothing can stop the stores of a host that maps the pool, so its record is recovered only on proof that its process is gone. The proof was a lock
on a file in `/dev/shm`, which a reboot deletes. Each power loss therefore leaked a record, and with `--max-hosts 8` the sixth reboot could not mount.

A false proof corrupts the pool, and a missing one costs a `poolfs fence`. The options were judged by what makes them false; none was timed.

| option | false when |
|---|---|
| Machine ID and boot ID in the host's record. Format 2 reserved 64 bytes for this, which was the first guess | Two machines come from one image |
| The firmware's UUID in place of the machine ID | Boards of one model share a placeholder UUID, or a script starts all its guests with one |
| Also the MAC addresses | Guests behind NAT have one default address. And an adapter that appears late would hide a true reboot |
| A file for each incarnation on the local disk, with the boot ID | The disk of a running host is cloned |
| **That file, with the firmware's UUID** | The disk of a running host is cloned into a machine with the same UUID |

The last needs no change of format, and lives behind `Environment`, so the recovery protocol and its model are unchanged. It gives up diskless hosts.

The file is also locked. Some container runtimes give each container a boot ID of its own, so two that share `/var/lib/poolfs` would
otherwise take each other for earlier boots.

`RebootTest` imitates boots with mount namespaces. `tests/guest/run-systemd` kills a QEMU guest that has two mounts of a DAX device and `/var/lib/poolfs` on ext4.
Its next boot recovered both records without `fence`, with no change to the code. No test has cut the power of a physical machine.

## Withdrawn

The last option's false proof [was reproduced](../bugs/cloned-disk-fences-paused-host.md), and no variant avoids it: whatever a machine can read after a reboot, the clone of a paused machine can read too.
The boot records, their heartbeat check and `/var/lib/poolfs` are deleted. A power loss leaks a record again, until [`fence --powered-off`](fence-only-on-proof.md).
