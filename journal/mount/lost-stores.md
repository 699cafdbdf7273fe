# Stores that a write-back lost without an error

## A store of the cached value

A host maps `state=idle owner=0`, another writes `state=busy owner=1`, and the first stores `state=idle owner=2`. The write-back saves
the bytes that differ from [its copy](mappings.md), so the file had `state=busy owner=2`, and `msync` returned 0.

A program that had stored only the `2` would send the same WRITE, and for it that content is right. No rule on bytes serves both.

| Option | Outcome |
|---|---|
| Save the whole page | Undoes confirmed writes, as format 1 did |
| Fail only if both hosts changed the same byte | Passes this example, and still loses a store of `state=idle` alone |
| The other host's `write` waits until the page is dropped | Exact, and no error. Not built: the claimer would have to poll at the speed of a write, and a paused one would block it (P3) |
| Refuse a `write` to a claimed file | Fails the program that uses no mapping, also for other pages |
| Save the changed bytes, and report EIO if another byte of the page differs from the pool (chosen) | The content is as before, and no loss is silent |

The price is a false error when two hosts change different bytes of one page, and a read of the range before each write-back. Three
tests and the model of the search against tmpfs had expected success there. This host's own calls drop their pages before they return, so
their ranges are exempt (`LocalChange`). Another host's append to the page [is not](../bugs/store-into-extended-page-is-lost.md).

## An error that reached the wrong call

The kernel keeps one error flag for each inode. Any `close`, direct `read` or `fdatasync` clears it, the daemon's own too, and the writer's `close` then returned 0.

| Option | Outcome |
|---|---|
| Fail the WRITE, and each later FLUSH of the handles that were open | Tried. A failed `msync` sends no request, so `close` failed again after the program had handled the error |
| Fail FLUSH only if another handle could have cleared the flag | Not built. Python's `mmap` closes a duplicate and ignores the result |
| The WRITE succeeds, and FSYNC and FLUSH report the daemon's own error count (chosen) | No unrelated `read` or `write` fails, and the FLUSH that releases locks is always sent |

FSYNC was answered with ENOSYS, after which the kernel sends none. Now each `fsync` is one request, without an access to the pool.
Of the traced build tools, only Bazel calls it, once for each stored file.
