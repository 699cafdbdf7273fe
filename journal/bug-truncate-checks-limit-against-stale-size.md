# `truncate` checks `RLIMIT_FSIZE` against a stale size (open)

**Who found it.** Independent testing of sizes and times, in 2 of 2 runs. Commit 39c4ca7 caused it.

**How it shows.** Another host has resized a file that this one has closed. A `truncate` of its path to a size above the limit then gives EFBIG and SIGXFSZ although it shortens the file, or succeeds although it extends it. A mount with `--allow-other` is right.

**Cause.** The reply to a LOOKUP [repeats the kernel's size](bug-lookup-beside-first-fault-zeroes-appended-data.md). The kernel checks the limit against that size, and sends no other request before the check.

**Rejected without a trial.**

| Approach | Problem |
|---|---|
| Give the true size in the LOOKUP again | That zeroed confirmed data, which is worse |
| Refresh the size during the LOOKUP | Its caller can hold the lock of the root directory, which a refresh may need, and every lookup could wait for a page |
| Check the limit in the daemon | A false EFBIG precedes the SETATTR |

**Test.** `core/truncate_checks_limit_against_stale_size` is an expected failure.
