# The threads of an idle mount

**Goal, not met.** At most 16 threads in an idle daemon over `/dev/fuse`. A daemon of a replicated pool with an HTTP listener had 44, and now has 37, whatever the number of servers.

| Threads | Job | Why each exists |
|--:|---|---|
| 11 | Calls on the daemon's own mount, notifications, and the inspection of callers | Each has its own descriptor table, and can wait for a request that needs another of them |
| 6 | Requests, lock attempts, and closing directories | They are reserved for the time when no thread can be created |
| 9 | The mount's periodic work, and its watch of the mount table | Most wait for the pool or the kernel, while others must act during that wait |
| 5 | Heartbeat, monitor, reclaimer, evictor, and the poll of members | The same |
| 6 | The main thread, HTTP, tokens, metrics, and two for the servers | |

The clock's thread went into the heartbeat's, the two samplers of the metrics became one, and the polls of the servers share two threads.

## Options

None was built. The counts follow from the table.

| Option | Threads | Cost |
|---|--:|---|
| Periodic work on a pool of threads that grows on demand | About 26 | At the thread limit, an outage occupies all of them. The task that then locks the directories must keep its own ([why](bug-cut-off-host-grants-directory-flock.md)) |
| Also start the first two rows on demand, except the four for requests | About 15 | At the thread limit, mappings cannot be written back, and pages cannot be dropped. The manual promises that they can, and `access/read_gives_eagain_at_thread_limit` sets the limit before the first mapping |
| Start those threads at the first open, and end them after 10 s without a handle | About 20 | The same failure after an idle period, and about 17 thread starts in one request |

The first two rows alone are 17 threads. So the goal needs a weaker promise for a daemon that cannot create threads, and that is likeliest on the very machines where the count matters.
`poolfs gateway` has 9 to 11 threads, and suits a machine with many hosts.
