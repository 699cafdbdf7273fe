# Readaheads deadlocked two hosts' handovers

**Who found it.** Independent testing of the [handover of the mapping lock](fault-raises-sigbus-beside-slow-host.md), before its release.

**How it showed.** Each of two hosts stored into 20 files of one page, and called `madvise(MADV_WILLNEED)` on the other's 20. Both stayed blocked until a forced unmount.

**Cause.** The design assumed that the congestion threshold limits the readaheads of one page. It does not limit a forced readahead. Sixteen waiting READs took all background slots, so the WRITEs of the handover got none.

**Fix.** While eight or more READs wait for a mapping lock, the daemon raises its connection's `max_background` in the FUSE control file system.
A daemon that cannot open that file system requests the maximum at `FUSE_INIT`, which `process_init_limits` lowers to `fuse.max_user_bgreq`. The first fix lacked that, and two such daemons still deadlocked.

| Option | Outcome |
|---|---|
| Refuse the READs above a count | Not built. A readahead of one page looks like the synchronous READ of a fault, whose failure raises SIGBUS |
| One more slot for each waiting READ | Not built. `fuse_conn_max_background_write` starts no queued request, so a long queue would stall again |
| Always write 65,535 | The first version. `fuse_conn_limit_write` does not clamp the value of a daemon that is not root, but refuses it. It is now halved until it is accepted |

**Test.** `mount/prefetch_deadlocks_handover` and `access/prefetch_deadlocks_unprivileged_handover`.

**Cost.** Meanwhile, and always without the control file system, the count of background requests and so of threads has no low bound. The deadlock remains if the readaheads of both hosts exceed the raised limit.
