# `rename-steps` hung while its tracer froze the scan for submounts

**How it showed.** `FaultScenario.rename-steps/mmap` takes 27 s. After the daemon began to scan for mounts below the pool, it hung in 3 of 8 runs.

**Wrong guesses.** The machine's load, and the test's new PID namespace. The daemon's log had ended seven minutes earlier, so the test was not slow.

**Cause.** The tracer stops all threads of an idle daemon, and resumes only those that serve a request. It takes a thread in `futex` for one that holds no mutex.
`/proc/PID/task/*/syscall` showed `fuse-submounts` stopped in the wait of a `std::future`, and a request thread waiting for a mutex. The scan holds the scanner's mutex
while it waits up to 20 ms for its inspection of other processes, and the rename of a directory needs that mutex. An untraced daemon ends that wait by itself.

**Options.** The tracer could refuse to attach during such a wait, but it would have to recognize a future by the flags of its `futex` call. It now resumes `fuse-submounts`, as it
already resumed `fuse-inspect`. That thread changes the pool only when a mount below it changes, so the stop points are the same.

**Result.** 9 of 9 runs passed on a mapped pool, and 3 of 3 over TCP. No limit, workload or check changed.
