# The leads of the other areas

These are the leads of commit 19255a7 that the pages on [names](leads-of-names.md), [pages](leads-of-pages.md), [descriptors](leads-of-descriptors.md), [submounts](leads-of-submounts.md),
[servers](leads-of-servers.md) and [tools](leads-of-tools.md) do not cover. The two wrong answers got an attempt, and the others were only classified. None is a loss.

| Lead | Class | Outcome |
|---|---|---|
| A change that is delayed for under 0.1 s leaves its directory's times unchanged | Wrong answer | Reproduced. [The fix](bug-delayed-change-keeps-directory-time.md#a-shorter-delay-open) costs each publication two round trips, and was not kept |
| `status` has a wrong size if all hosts unmount just after a change of a file with links in two trees | Wrong answer | Reproduced. [The fix](bug-unmount-leaves-size-of-linked-file-outdated.md) makes an unmount walk every tree, and was not kept |
| An operation whose attempt takes over 0.27 s retries without end | Waits | Open. Each attempt that loses changes nothing |
| Any user can restart listings while over half of the records are used | Waits | Open. A listing gets priority after four restarts |
| A cache entry that is moved out of its tree stays immutable | Fails | That is the documented behaviour |
| Memory grows with frequent fences | Fails, once memory runs out | Open |
| Under `poolfs run`, a program with `__asan_default_options` and its own `ASAN_OPTIONS` needs one more option | Fails | Open |
| `poolfs run` served no open in 2 of about 130 histories, and a process whose connection has failed uses the mount | Waits | Open. The mount gives the same results |
| [The valid calls that fail](bug-valid-calls-fail.md): ENOMEM in an outage, and EBUSY from `umount` without root | Fails | The first stays. [The private mount](private-mount.md) ended the second where user namespaces are allowed |
| The same page's unchecked cases: the modes of FIFOs and sockets, and a security module after a presumed lookup | A check is omitted | The first is documented, and concerns only the user who mounted. The second was not attempted, and `--presume-lookups=no` avoids it |
| DAX devices, `check-fabric`, the systemd units and a power loss were not tested | No known effect | Unchanged |

The list had no lead about HTTP. Those about reserved blocks all end in ENOSPC or in unused space, as [the page on pages](leads-of-pages.md#calls-that-fail-or-wait) lists.
