# A tree's size stays outdated after the last unmount (open)

**How it shows.** A file with links in two cache trees grows from 4 to 32 KiB, and the only host unmounts. In 3 of 3 runs, `status` showed 32 KiB for one tree and 4 KiB for the other.

**Cause.** A file's record names one tree, so a write to such a file [requests a recount](hard-links-make-eviction-empty-the-tree.md) of all trees. A host that leaves only stores that request in their records. The next host that changes a file recounts.
Until then no host writes, so the old size decides no eviction.

**Attempt.** `Evictor::report_final_usage` recounted each tree that awaited it, and the script passed. With 50,000 files on a memory server over loopback, the unmount then took 0.47 s in each of three runs, instead of 0.008 to 0.016 s.
That is 9 s for a million files, and more on a network. A leaving host sends no heartbeats, and each of many hosts that stop together would make the same walk. It was not kept.

| Not built | Objection |
|---|---|
| Only the last host recounts | Hosts that leave together each see the others |
| `status` recounts | It reads the pool without joining it |
| The record names each of the file's trees | It changes the format |

**The mark.** The stored request shows that the size may be outdated, so `status` now says that, and has `awaits_recount` in its JSON. That costs no access. A running recount has no mark, and a tree also has one if its creator has left before verifying its count.

**Test.** `operations/unmount_leaves_size_of_linked_file_outdated`, an expected failure, whose symptom requires the mark.
