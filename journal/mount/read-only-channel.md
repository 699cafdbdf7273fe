# What `poolfs run` serves

72d6f97 is the last release whose [channel](direct-channel.md) served changes and threads. The parent of 30a11e1 is the last commit with that code.

## Problem

An independent check found that `poolfs run` served no call of ccache, Bazel or Go, but made a compile from unsealed headers 4.5 times faster. It also found these faults:

| Fault | Cause |
|---|---|
| A killed program's `rename` took effect after a later `stat` | A FUSE request delays the exit of its process, or is dropped. A request in shared memory does neither |
| Landlock did not restrict a process that had entered its domain as root, and then changed its user | The library inferred a domain from `no_new_privs`, or from root's failure to inspect the daemon |
| `fork` deadlocked with another library's fork handler | The library held its lock across `fork`, and `umask` or `pthread_sigmask` in another thread needed it |
| SIGSYS killed a program | One thread blocked the signal without libc, and another then started trapping for all |
| `fsync` and `close` ignored cancellation | Each served function had to remember to test for it |
| An open file died with its directory, and `/proc/self/fd` showed an internal name | The file was reopened under a control name in that directory |

Served changes also gave no inotify event, no ETXTBSY, and did not keep a mount from becoming read-only.

## Options

| Option | Result |
|---|---|
| Later calls wait for the calls of closed sessions | Not built. It orders only the calls of one host |
| A descriptor on the mount, whose FLUSH at exit waits for the session's calls | Not built. It would fix the first fault, and none of the others that changes cause |
| Count the Landlock layers that the process can still add | Not built. A process that bypasses the library would skip the check |
| Read every thread's signal mask before trapping | Not built. A thread can block the signal just after its mask was read |
| Serve only `stat`, `access`, `readlink` and misses, so that every descriptor is the kernel's | It would also remove the emulated descriptors. But it loses much of the only real gain: see below |
| **Serve no change, and no process with a second thread** | Chosen |

`gcc -O2 -c` of five C headers that are copied into the pool, on `/dev/fuse` and Linux 7.3. Each figure is the minimum and the median of nine alternating runs, in ms.
The machine had 32 CPUs and a load average of 100 to 150, so compare only within a row.

| tmpfs | Mount | With changes and threads | Only lookups and misses | Chosen |
|---|---|---|---|---|
| 44, 48 | 170, 217 | 59, 66 | 80, 107 | |
| 35, 50 | 154, 174 | 54, 70 | | 52, 77 |

I had guessed that `realpath` and misses were nearly all of the gain. The second variant was two lines in `open_direct_file`, which declined unless `check_access` gave ENOENT.

## Consequences

- A call that outlives its process changes nothing but an access time.
- Landlock needs no detection. A session starts with an `O_RDONLY` open of a new name in the pool's root. A rule covers everything below its directory, so the kernel has
  then allowed all that the session can do. Only the root qualifies, because another directory can be moved out of its rule later. That deleted the table of grants.
- The library has no lock, and a session has one slot. `pthread_create` and `pthread_cancel` end serving.
- A declined call can be repeated even after it ran. So the library probes the output buffer last, with `MADV_POPULATE_WRITE`, and leaves EFAULT to the kernel.
- A file that its path no longer opens is reopened as `NAME (deleted)`, which the daemon shows to that thread only. `/proc` then prints what it prints on the mount.
  If the file's directory is gone, the library uses the start of the path or the mount point. A private descriptor of the root would always work, but would keep `umount` from succeeding.

**The cost:** `poolfs bench` has threads and publishes, so under `poolfs run` it now has the speed of the mount. With 8 clients it made 170,000 to 198,000 operations/s, and the mount
about 24,000. On 48 machines its p99 of a publish was 151 ms, and the mount's 2,033. No build tool had that gain.
