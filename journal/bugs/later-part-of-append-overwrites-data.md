# A later part of an asynchronous append overwrote another host's data

**Who found it.** [The list of timeouts](../mount/mount-timeouts.md) named it, and a script then showed it.

**How it showed.** A process that the daemon may not trace appended 2 MiB with AIO and `RWF_APPEND`, after another host had written 4 MiB. The call gave EAGAIN, but up to 2 MiB of the other host's data were overwritten.
With three in ten of the daemon's request threads at `SCHED_IDLE` beside a busy loop, that happened in 7 of 123 calls.

**Cause.** The kernel splits the call into WRITEs at offsets from its outdated size. None shows `RWF_APPEND`, or whether it is the first. The first part is at the cached size, and fails as ambiguous.
A later part looked like a positioned write as soon as one of four things had happened. Each fix was measured together with those above it:

| A later part went on if | Fix | Calls with a loss |
|---|---|---|
| The first part had not failed within 0.2 s | It fails, unless the kernel has only the current size | 3 of 116 |
| A refresh had raised the cached size above its offset | The superseded sizes count as outdated | 1 of 161 |
| Another part's failure had cleared the superseded sizes | They stay until the daemon gets the inode's lock, which the append holds until its end | 1 of 335 |
| Its offset lay between the bounds of a running refresh | The bounds excuse no unknown call | 0 of 485 |

**Failed attempt.** Comparing the pool's size with the cached size at the start of the request had no loss in 267 calls. But it took the call's own parts for another host's writes, and two cases of `CachedSizeTest` failed.

**Rejected.** Waiting for the requests that the daemon knows misses a first part whose thread is still copying it from the kernel. Refreshing the size at the failure would make the remaining parts look like positioned writes.

**Cost.** A positioned asynchronous write of such a process gives EAGAIN if it begins about 1 MiB or more beyond an outdated size. It succeeds after the periodic refresh, so it can keep failing while another host keeps extending the file.


**Test.** `access/later_part_of_append_overwrites_data` stops the thread of the first part with `ptrace`. It covers the first row. The other three were seen only under starvation.

## A slow commit of the first part

After the 5 s wait, a part goes on if the call is unknown, and the descriptor has `O_APPEND`, the inspection has timed out, or an io_uring has had an append. That was thought to need a stopped thread, since waits for the server are not counted.

**How it showed.** A proxy held only the connection with the first part of an io_uring append for 8 s. The timer's probes used other connections, and so all of that time was counted.
In 3 of 3 runs the call succeeded with a wrong file: twice with 1 MiB of the other host's data overwritten, and once with its parts out of order. With AIO and a caller that can be inspected, the order was right.

**Fix.** A committing part holds the file's append mutex. A waiting part now takes that mutex in each round, so a commit of any length counts as one interval of its timer.
This adds no deadlock: a part that went on would wait for the same mutex.

**Test.** `mount/slow_part_of_append_lets_later_part_overwrite`.

## A stopped thread

The thread of the first part can also stop before it has the mutex. With `O_APPEND` and a stop of 8 s by `ptrace`, the call succeeded and overwrote 2 MiB.

**Fix.** At the timeout, a part goes on only if the file has the size that this host's own calls have set, or the only size that the kernel can have. Otherwise it gives EAGAIN.
[An earlier attempt](../leads/leads-of-pages.md) gave EAGAIN at every timeout, and so failed the append of a single host whose parts had overtaken each other. The size of the host's own calls separates the two cases.

**Cost.** The first part is still appended, so the failed call leaves it in the file.

**Test.** `access/stopped_thread_lets_later_part_of_append_overwrite`.

**What remains,** by reading. After such a stop, another host can append between that comparison and the part's commit.
