# The leads about pages, writes, sizes and running programs

Each lead of this area has a class: a *loss* of confirmed data, a *wrong answer*, or a valid call that *fails or waits*. Each of the first two classes got a short attempt. The third class was only classified.

## Losses and wrong answers

| Lead | Class | Attempt | Outcome |
|---|---|---|---|
| A delayed lookup zeroes appended bytes, after a local extension with a new mode or several links | Loss | A script reproduced it in its first round | [Fixed](../bugs/lookup-beside-first-fault-zeroes-appended-data.md#the-second-fix-was-incomplete-too). The same script found that a killed `stat` did it too |
| The same if no path leads to the mount | Loss | The loss was not forced | [A clear error](../bugs/lookup-beside-first-fault-zeroes-appended-data.md#a-daemon-that-cannot-reach-its-mount): ESTALE |
| A queued asynchronous write confirms a later truncation's size too early | Loss, if an append then used the wrong size | Eight AIO writes, an `ftruncate` to 100 bytes, and an `O_APPEND` write whose offset the other host checked. 103,000 rounds on both backends, about half of them on 19255a7, with a write after the truncation in 28,000 | Not reproduced. By reading, the kernel drops each lookup until it has applied a truncation, so a refresh cannot succeed early |
| A delayed lookup gives `lseek` an old size if the file returns to the cached one | Wrong answer | Another host went from 100 to 200 bytes and back, and changed the mode, beside two threads of lookups and one of `stat`. 95,000 rounds, over half of them on 19255a7 | Not reproduced. A LOOKUP now never gives a mutable file a new size |
| After 2 s without the inode's lock, a refresh [assumes](../mount/mount-timeouts.md) that an earlier reply was applied | Wrong answer | The assumption was removed | The attempt failed. `load/other_pid_namespace_setxattr_stalls_after_remote_change` then waited 60 s and got ESTALE, instead of stalling for 2 s. Its caller holds the lock and cannot be inspected. The wrong answer needs a thread that does not run for 2 s after its reply, and was not reproduced |
| A part of an asynchronous write [goes on](../mount/mount-timeouts.md) after waiting 5 s or 0.2 s for earlier parts | Loss, if it overtakes a part of an append | Each such timeout gave EAGAIN instead | The attempt failed. `CachedSizeTest.LargeAppendOfASingleHostKeepsItsOrder` then got EAGAIN for an io_uring append of 8 MiB on one host, and the file was left with some of its parts. The loss after 0.2 s was later [reproduced and fixed](../bugs/later-part-of-append-overwrites-data.md) |
| A large AIO write gives ETXTBSY and still stores its later parts | Wrong answer | Read only; it had been reproduced before | No fix exists in the daemon, see below. The running program does not change, since each part's transaction checks that |
| `fallocate` beside four truncations [gives ENOSPC and still sets the size](../bugs/fallocate-succeeds-without-reservation.md) | Wrong answer | Read only. Two changes were tried earlier | Open. It needs four overlapping truncations, and then another file that takes the space within a second. Failing instead of the fourth attempt would refuse a valid call beside any busy truncation, and a large reservation does not fit one commit |
| [Some writers](../bugs/program-of-earlier-writer-is-unprotected.md) do not keep a program from starting | Wrong answer: the start succeeds instead of giving ETXTBSY | Read only | A clear error for the writer: its next change gives ETXTBSY, [now also a store](../bugs/resumed-store-changes-running-program.md). Refusing the start would take a lock record for every file that a build writes |

**Why the parts of an asynchronous write cannot fail together.** The kernel sends them as independent WRITEs, which name neither their call nor the number of its parts, and reports the first error of any. A positioned part can commit before an earlier one has been read from the device.
So the daemon cannot know that a WRITE belongs to a call that has failed, or will. ENOSPC has the same effect, as it has on a local disk.

**Also found.** On a memory server, the test of the 8 MiB append took about 6 s or more instead of 1.3 s in 4 of 5 runs on 19255a7, and in 2 of 5 runs with the fixes above. So a single host reaches the 5 s timeout, with the right content.
By reading, a part waits for an offset that a later part has already passed, after that one found the size current and went on as a positioned write. No fix was built.

## A write at the thread limit

A write's wait for its invalidation [ends after 1 s](../bugs/write-returns-before-pages-are-dropped.md) once slots or threads have run out. In the attempt, 64 processes each wrote to a mapped file of their own, beside a process that kept reading the mapping, and then read it themselves.
`RLIMIT_AS` left the daemon about five request threads.

| Daemon | Invalidation thread | Result |
|---|---|---|
| Without the limit | Stopped | No write returns within 5 s |
| With the limit | Stopped | 20 writes return within 5 s. Their reads of the mapping wait for a fault, and none gives old bytes |
| With the limit | Running | All 64 return within 15 s and read the new bytes, in 2 of 2 runs |
| With the limit, and **without the timeout** | Running | The mount deadlocks in 2 of 2 runs, until its daemon is killed |

So the early return is real, but the wrong answer was not reproduced: Linux 7.3 drops the pages again itself after such a write (`fuse_direct_write_iter`). A kernel without that step was not run, nor was the limit of the slots.

The fix failed. Every request thread waits in a WRITE for the invalidation, which waits for a locked page, whose READ needs a request thread.
An error instead of the early return was rejected without a trial: the write has committed, so a program that repeats an append would store it twice.

## Calls that fail or wait

| Lead | Effect |
|---|---|
| A fault on the last page beside a local append | A false EIO from the saving. No byte changes silently |
| A store of zero after a write from the file's own mapping | The store is not saved, and the saving gives EIO |
| The other timeouts of the mount | An error or a wait, as [their table](../mount/mount-timeouts.md) says |
| Readaheads of one page beside a handover | A wait |
| A first fault with neither a free record nor a free block | SIGBUS on a full pool |
| A write to a program on a pool without a free record | ENOSPC |
| A host stops while it runs a program | ETXTBSY for up to a lease |
| SIGKILL does not end the wait for ETXTBSY on a mapped pool | A wait of 2 s |
| Opening an ELF interpreter that another host uses | ETXTBSY |
| A later step of a punch takes emergency space. A loan ends beside a truncation. A killed caller's loan waits, or its record is overwritten | A later ENOSPC in a reserved range |
| `ftruncate` within reserved blocks on a full pool. A range that version 1.1 had reserved | ENOSPC |
| A file keeps its spare blocks. A refused `allocate()` leaves its mark for overwrites | Space stays in use until the file is freed |
| `allocate()` ignores its stop token | A wait |
| A process with a mapping and a write lease gets SIGIO when another host faults | Its lease ends early, since the handover opens the file |
