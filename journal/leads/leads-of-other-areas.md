# The leads of the other areas

These are the leads of commit 19255a7 that the pages on [names](leads-of-names.md), [pages](leads-of-pages.md), [descriptors](leads-of-descriptors.md), [submounts](leads-of-submounts.md),
[servers](leads-of-servers.md) and [tools](leads-of-tools.md) do not cover. The two wrong answers got an attempt, and the others were only classified. None is a loss.

| Lead | Class | Outcome |
|---|---|---|
| A change that is delayed for under 0.1 s leaves its directory's times unchanged | Wrong answer | Reproduced. [The fix](../bugs/delayed-change-keeps-directory-time.md#a-shorter-delay-open) costs each publication two round trips, and was not kept |
| `status` has a wrong size if all hosts unmount just after a change of a file with links in two trees | Wrong answer | Reproduced. [The fix](../bugs/unmount-leaves-size-of-linked-file-outdated.md) makes an unmount walk every tree, and was not kept |
| An operation whose attempt takes over 0.27 s retries without end | Waits | Open. Each attempt that loses changes nothing |
| Any user can restart listings while over half of the records are used | Waits | Open. A listing gets priority after four restarts |
| A cache entry that is moved out of its tree stays immutable | Fails | That is the documented behaviour |
| Memory grows with frequent fences | Fails, once memory runs out | Open |
| Under `poolfs run`, a program with `__asan_default_options` and its own `ASAN_OPTIONS` needs one more option | Fails | Open |
| `poolfs run` served no open in 2 of about 130 histories, and a process whose connection has failed uses the mount | Waits | Open. The mount gives the same results |
| [The valid calls that fail](../bugs/valid-calls-fail.md): ENOMEM in an outage, and EBUSY from `umount` without root | Fails | The first stays. [The private mount](../mount/private-mount.md) ended the second where user namespaces are allowed |
| The same page's unchecked cases: the modes of FIFOs and sockets, and a security module after a presumed lookup | A check is omitted | The first is documented, and concerns only the user who mounted. The second is [a known issue](#a-security-module-after-a-presumed-lookup) now |
| DAX devices, `check-fabric`, the systemd units and a power loss were not tested | No known effect | Unchanged |

The list had no lead about HTTP. Those about reserved blocks all end in ENOSPC or in unused space, as [the page on pages](leads-of-pages.md#calls-that-fail-or-wait) lists.

## A security module after a presumed lookup

**Attempt.** Host A created a file, and host B replaced it with a symbolic link, a FIFO or a directory. A process of root then entered a Landlock domain without `no_new_privs`, and renamed the name on A. Each case ran 20 times with each type.

| The domain forbids creating | With presumed lookups | Without |
|---|---|---|
| The replacement's type | 60 of 60 give EACCES | The same |
| Regular files | **60 of 60 give EACCES** | 60 of 60 succeed |

So the suspected case misses no check: the RENAME gives ESTALE for another source, and the kernel checks the real one in its repetition. The opposite case is a false refusal, which changes nothing. Its script is `mount/presumed_source_is_refused_by_landlock`.
The kernel sends no request after that refusal, so [the daemon cannot correct it](../mount/lookup-shortcuts.md#errors-of-the-kernel).

**The target is another matter (read).** SELinux's `may_rename` checks `unlink` on the target only if its entry is positive. A target that was presumed absent is therefore replaced without that check, unless the kernel knows its inode.
This was not run, since it needs a policy for the whole machine. Landlock has no such check within one directory.

| Option, by reasoning | Outcome |
|---|---|
| Presume nothing | Built earlier. It halves the publishes at a round trip of 3 ms, and remains as `--presume-lookups=no` |
| ESTALE whenever the presumed target exists | Each publication that loses a race on its name takes four round trips |
| Either of those only if SELinux is active | No test could show that it works, and a BPF module would stay undetected |

None of them closes the case: without any shortcut, another host can create the target between its LOOKUP and the RENAME, and the kernel has then checked an absent target too.
