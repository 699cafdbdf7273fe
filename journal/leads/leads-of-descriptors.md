# The leads on directory locks, the loopback client and timeouts

| Lead | Class | Outcome |
|---|---|---|
| A directory that is first opened just after an outage is locked before the next heartbeat | Wrong answer | Reproduced and [fixed](../bugs/directory-flock-is-granted-before-heartbeat.md) |
| A daemon at its thread limit misses a directory's outage lock | Wrong answer | Reproduced and [fixed](../bugs/daemon-at-thread-limit-grants-directory-flock.md). A remainder, for a lock that programs pass to each other, was only read |
| The outage lock's fallback has no effect while its thread waits for the pool | Wrong answer | Not reproduced separately. [That thread no longer takes the lock](../mount/private-mount.md) |
| An uninspected append's later part goes on after 0.2 s | Loss | Reproduced, and now [gives EAGAIN](../bugs/later-part-of-append-overwrites-data.md) |
| A later part of an unknown call goes on after 5 s | Loss | No attempt of its own. It needs one request thread to stop for 5 s while another runs |
| A refresh assumes after 2 s that the kernel has applied a SETATTR reply | Wrong answer | Not reproduced; see below |
| Root's daemon holds its mount while it copies it, so `umount` gives EBUSY | Fails | Gone for a remote pool, whose copy is made at the start. It stays for a mapped pool |
| Readaheads deadlock a handover beyond `fuse.max_user_bgreq` | Waits | Not attempted |
| Outside the daemon's PID namespace, `fsetxattr` of a directory that is being moved stalls for 2 s | Waits | Not attempted |
| The other rows of [the timeouts](../mount/mount-timeouts.md) | Fail or wait | Not attempted. The invalidation after a write returns early only once slots or threads have run out |

## The inode's lock in a refresh

The thread that calls `ftruncate` must not run for 2 s between the daemon's reply and the kernel's use of it. No signal and no tracer stops a thread there, so it has to be starved.

That thread ran at `SCHED_IDLE` on one CPU with 16 busy loops. Another host extended the file as soon as it saw the truncation. The first host then called `fstat`, and checked the size with `splice` and `lseek`.
All 50 rounds of 35 s were right. The longest `ftruncate` took 0.47 s, so the timeout never expired. A starvation of 2 s was not achieved, and the lead is not disproved.
