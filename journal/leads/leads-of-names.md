# The leads about lookups, renames, outages and PID namespaces

Each lead of [the list](leads.md) in this area, with its class. Those that could lose data or give a wrong answer got a bounded attempt, on Linux 7.3 over `/dev/fuse`.

| Lead | Class | Outcome |
|---|---|---|
| A rename over an empty directory unmounts a tmpfs | Loss | Reproduced in 4 of 4 runs, if another host renames onto the mount point. On the mount's own host it gave EBUSY, and onto the mount point's parent ENOTEMPTY, 4 of 4 each. [Fixed](../mount/submounts-keep-their-names.md): the other host now gets EBUSY, in 4 of 4 runs |
| A rename's ENOTDIR and EISDIR come from two instants | Wrong answer | Reproduced, and not fixed: [see below](#a-renames-error-from-two-instants) |
| A lookup during `mount --replace` gives ENOENT | Wrong answer | Not reproduced. Four processes called `stat` 2.3 million times across 418 replacements below a shared parent, on a machine with a load above 40, and got no error |
| A delayed lookup gives `lseek` an old size, if the file returns to the cached one | Wrong answer | Not reproduced. Another host switched a file between two sizes beside three processes that looked it up. All 130,133 `lseek` calls to its end were right, on a mapped and a remote pool. The delay was not forced |
| A lookup of an io_uring worker in an outage is taken for part of its later calls | Fails | Gone, by reading: the call of a worker is unknown, so [no name is confirmed](../mount/confirming-names-without-the-pool.md) or recorded for it |
| A lookup that fails for damage confirms the directory for every call | Wrong answer | [Fixed](../mount/confirming-names-without-the-pool.md). The test uses a replaced pool, whose error is no outage either |
| `name/..` is not checked at the end of an outage | Wrong answer | [Fixed](../mount/confirming-names-without-the-pool.md): that name is no longer confirmed |
| `getcwd` gives ENOENT after a lookup of a moved directory's old name | Fails | Reproduced in 8 of 8 runs, for 0.09 to 0.22 s each. The lookup must give ENOENT, at which the kernel unhashes the entry, and `getcwd` sends no request. Only the periodic repair can end it |
| Before Linux 6.14, a removed name gives EINTR beside the move of a directory with a mount | Fails | Gone with that EINTR, since such a rename is refused |
| Outside the PID namespace, an `O_PATH` descriptor of a renamed FIFO gives ESTALE | Fails | Not attempted |
| Outside the PID namespace, `fsetxattr` and `futimens` of a moving directory stall, and can give ESTALE | Waits, fails | Not attempted |
| Outside the PID namespace, calls on a FIFO are 28 times slower | Waits | Not attempted |
| After a daemon's crash, containers get ENOTCONN. Two waits ignore SIGKILL in an outage | Fails, waits | Not attempted |

## A rename's error from two instants

**Reproduction.** One host creates and removes a file `source`, then a directory `target`, in a loop, so that the two never exist together. Another host repeats `rename("source", "target")`.
Then the types are swapped. Of 94,846 calls, 426 gave EISDIR and 7 ENOTDIR, where only ENOENT or success is right. With both processes on one host, 0 of 32,871 did. The call changes nothing.
EEXIST with `RENAME_NOREPLACE` arises in the same way.

**Cause.** `may_delete` compares the types that the two lookups have returned, and sends no request. The parent's lock, which makes the two lookups one instant on a local file system, excludes no other host.

**Why it is not fixed.** The second lookup would have to check that the first name still holds, and give ESTALE otherwise. It cannot know that it is a rename's second lookup:

- `rename("b", "a/file")` sends the lookups of `a`, `b` and `a/file`, and ends with ENOTDIR. The publication `rename("a/file", "b/name")` begins with the same three requests.
- For EEXIST, the two lookups are those of any publication onto an existing name.

So each such publication would pay an inspection of its caller or one more read of the pool, under the directory's lock. A check for a file followed by a directory would be cheap, but would close only EISDIR, with one more guess about callers. It was not built.
[A check for every pair of names](../bugs/rename-checks-source-again.patch) was built later. In three runs, the script got no EISDIR or ENOTDIR instead of 636 to 1,029, but up to 19 ESTALE.
On a memory server, the median rename between two directories took 874, 732 and 763 µs instead of 390, 344 and 317, at a load average above 100. That is a publication of the main job, so it was not kept.
The case in which both names are [the same file](../bugs/racing-noreplace-rename-sees-both-names.md) is fixed, since the equal inode shows it at no cost.
