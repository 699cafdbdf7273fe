# `truncate` checked `RLIMIT_FSIZE` against a stale size

**Who found it.** Independent testing of sizes and times, in 2 of 2 runs. Commit 39c4ca7 caused it.

**How it shows.** Another host has resized a file that this one has closed. A `truncate` of its path to a size above the limit then gives EFBIG and SIGXFSZ although it shortens the file, or succeeds although it extends it. A mount with `--allow-other` is right.

**Cause.** The reply to a LOOKUP [repeats the kernel's size](lookup-beside-first-fault-zeroes-appended-data.md). The kernel checks the limit against that size, and sends no other request before the check.

**Rejected at first, without a trial.**

| Approach | Problem |
|---|---|
| Give the true size in the LOOKUP again | That zeroed confirmed data, which is worse |
| Refresh the size during the LOOKUP | Its caller can hold the lock of the root directory, which a refresh may need, and every lookup could wait for a page |
| Check the limit in the daemon | A false EFBIG precedes the SETATTR |

**Fix.** The second approach, for the cases in which its objections do not hold. A LOOKUP refreshes a closed file whose size differs if its thread is in `truncate`, which holds no directory's lock exclusively, or if the kernel has the hidden directory, so that the refresh needs no lock of the root.
A closed file has no READ to wait for. An open one gets the periodic update.

A prototype also refreshed whenever the parent was not the root. By reading, a rename out of the root would then wait 2 s for its own lock.

**Cost.** The lookup of a closed, mutable file that another host has resized reads `/proc` once. An `open` or `stat` made the same refresh before, so only calls such as `unlink` and `rename` make an additional one.

**What remains.** If the daemon may not trace the caller, the old size applies until the mount's first refresh or mapping, and again after the kernel has evicted the hidden directory.

**Test.** `core/truncate_checks_limit_against_stale_size`. `access/truncate_of_untraceable_process_checks_stale_size` shows what remains.

**Attempt at the remainder.** The daemon now looks the hidden directory up at its start, so the bug needs an eviction of that entry. With [this patch](lookup-always-refreshes-size.patch), each such LOOKUP refreshes the size, and the script passes.
But an `unlink` in the root then waits for its own lock: 2.10 to 2.11 s in three runs, instead of at most 2 ms. Restricting that to untraceable callers would leave the stall to each of them, since their `unlink` and `truncate` send the same LOOKUP. It was not kept.
