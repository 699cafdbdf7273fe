# The threads of an idle mount

**Goal, not met.** At most 16 threads in an idle daemon over `/dev/fuse`. A daemon of a replicated pool with an HTTP listener had 44, and now has 38, whatever the number of servers.

| Threads | Names | Why each exists |
|--:|---|---|
| 11 | `fuse-client`, `fuse-writeback`, `fuse-pages`, `fuse-evict`, two `fuse-node`, `fuse-invalidate`, `fuse-drop`, `fuse-handover`, `fuse-inspect`, `fuse-mount` | Each has its own descriptor table. `fuse-mount` holds the private mount, and the others can wait for a request that needs another of them |
| 6 | Four `fuse-device`, `fuse-lock`, `fuse-closedir` | They are reserved for the time when no thread can be created |
| 6 | `fuse-cleanup`, `fuse-update`, `fuse-mappings`, `fuse-flock`, `fuse-images`, `fuse-submounts` | Each can wait for the pool or the kernel, and has a duty with a time limit |
| 4 | `fuse-signals`, `fuse-outage`, `fuse-waiters`, `fuse-unmount` | They must act while those wait |
| 5 | `heartbeat`, `monitor`, `reclaimer`, `evictor`, `member-poll` | Each can wait for another server, or run without a pause |
| 2 | `server-poll`, `poll-watchdog` | The second adds a worker when a silent server blocks the first |
| 4 | The main thread, `http`, and the unnamed poller of tokens and sampler of metrics | A slow sample must not delay the revocation of a token |

The clock's thread went into the heartbeat's, the two samplers of the metrics became one, and the polls of the servers share two threads.

## Options

None was built. The counts follow from the table.

| Option | Threads | Cost |
|---|--:|---|
| Periodic work on a pool of threads that grows on demand | About 26 | At the thread limit, an outage occupies all of them. The task that then locks the directories must keep its own ([why](../bugs/cut-off-host-grants-directory-flock.md)) |
| Also start the first two rows on demand, except the four for requests | About 15 | At the thread limit, mappings cannot be written back, and pages cannot be dropped. The manual promises that they can, and `access/read_gives_eagain_at_thread_limit` sets the limit before the first mapping |
| Start those threads at the first open, and end them after 10 s without a handle | About 20 | The same failure after an idle period, and about 17 thread starts in one request |

These smaller steps were examined by reading the code. Each saves one thread, and none was built.

| Step | Why not |
|---|---|
| Start `fuse-images` at the first use of an image | The manual says that a mount notices a removal within 2 s. At the thread limit, it never would |
| Run `fuse-images` in `fuse-cleanup` or the sampler | Its wait for the kernel's FORGET would stop their ticks, and their waits would break the 2 s |
| Merge `fuse-unmount` and `fuse-submounts`, which poll the same file | The second waits for the pool, so an unmount during an outage would not end the daemon |
| Run `fuse-signals` in the main thread | That thread is busy during the start and the exit, while requests are served. It would need a handover in both directions |
| Let another thread's descriptor table hold the private mount | After the close, the link in `/proc` could lead to another file |

The first two rows of the first table alone are 17 threads. So the goal needs a weaker promise for a daemon that cannot create threads, and that is likeliest on the very machines where the count matters.
`poolfs gateway` has 9 to 11 threads, and suits a machine with many hosts.

## A second examination

After 14 idle seconds, for 5 s on a loaded machine:

| Pool | Threads | CPU time, ms/s | Wake-ups/s | Private memory, MiB |
|---|--:|--:|--:|--:|
| Mapped | 31 | 3.2 | 78 | 3.0 |
| One server | 34 | 3.6 | 93 | 8.5 |
| Replicated, with a listener | 38 | 5.5 | 138 | 8.8 |

The conclusion holds. `RLIMIT_NPROC` and `pids.max` can be reached at any time, and only an existing thread reserves a unit of them. So the daemon needs one idle thread for each duty that
must proceed while the others are blocked. Further designs, none built:

| Design | Why not |
|---|---|
| A few spare threads, each of which takes a role at its first use | The 11 roles of the first row keep descriptors, or are recognized by their thread ID. At the limit, a mapping would fail once the spare threads have other roles |
| Move those roles to a helper process | It lowers only the count of one process. The limits count both |
| One thread for `fuse-signals`, `fuse-outage` and `fuse-waiters`, which never wait for the pool | It saves two. But the first waits up to 10 ms for each blocked request, and an outage is when those are many and the second must act |

The main thread, the host's threads and the four for requests are already 11 to 15. A remote mount also keeps up to 16 request threads after concurrent calls, since a thread that sleeps in
`read` has no timeout (from reading the code). The CPU time is that of the periodic duties, which fewer threads would still have.
