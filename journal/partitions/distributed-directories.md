# Distributed directories

**Problem.** A partitioned pool scales only if an operation needs one partition, and no partition is needed by all. A cache has a few hot directories, and every path starts at the root.
With local directories alone, each request would validate the root in its one partition, and a hot directory would put all its names there too.

**Design.** [design.md](../../docs/internals/design.md#distributed-directories) describes it. The copies of a directory's inode follow FalconFS (arXiv 2507.10367).

## Decisions

**`store_inode()` and `store_time()` write all copies.** A transaction can span partitions, so rename, `chmod`, pins, mount marks, extended attributes and `rmdir` needed almost no change.
Any copy gives a right answer, and choosing the copy in the name's partition only saves requests. Code that loads the home copy is therefore slow, but never wrong.
Keeping the times only in the home copy would have sent every kernel lookup of the directory to that one partition.

**The barrier ends with one commit in all partitions.** In the first plan, each copy's flag was cleared by a transaction of its own, and a count kept a late host from clearing a later barrier.
One commit validates all copies anyway, and cannot starve, since only barriers write those slots. All copies are then flagged or none is, so no other code meets a half-finished barrier.

| For step 2 | Result |
|---|---|
| One commit for all copies | The path guards of 64 copies are 3,904 bucket versions, which every insertion in the pool may write. That commit could lose for ever |
| One commit for each copy | At least 64 round trips for one `chmod` |
| **As many copies as fit 2,048 words, halved after each conflict** | Two commits for 64 quiet copies, and it degrades to the previous row |

**A host that meets a barrier first polls one copy.** Otherwise each of 1,000 hosts would at once send 64 requests, and all but one would lose. The wait has a bound of 0.8 ms for each partition, and ends for good once it has passed without progress.

**The shard versions of a barrier are stored in the copy's own record.** A separate record would need its own key, reclamation and checks. The copy grows into a data block if it has more than about ten shards.

| For a snapshot version of a busy directory | Objection |
|---|---|
| Two collects within each partition's batch | It can show a later create without an earlier one. `specs/snapshot_version.pml` has that defect |
| A priority request | A paused listing delays all writers for 0.27 s. It remains the last resort of a full partition |
| The listing reads the shards itself while the barrier holds | Writers finish the barrier, so a slow listing would starve |
| A barrier rounds every shard version up to a common epoch | Only a count would be stored, but the number of removals between two snapshots follows from the versions |

**Each copy counts its subdirectories in a word of its own.** A local directory has that count in its shards' root words, which `stat` validates within one batch. A root word also changes whenever a shard gains its first name or loses its last.
Across partitions the validation is a round trip later, so `stat` of a directory of temporary files could starve. Comparing only the counts of two rounds is wrong if a `mkdir` and an `rmdir` fall between them.

**`cache create` moves up to 16 names.** The first plan distributed only empty directories. But `cache create a/b` finds `b` in `a`, so the command would have needed a further request for each level, and `import` learns of a tree only below its ancestors.
Moving a few names in the same commit serves all callers, and `mkdir -p` beforehand. A listing sees a removal and an insertion at one instant, as for a rename.

**The root is distributed by `mkfs`.** A first version treated the root as distributed from the start, and inserted its copies at its first change, so that members could be formatted separately.
It passed 10,000 seeds. It was deleted, with its retry action and six special cases, because the members are formatted through the assembled pool.

**A delayed change always renews its shard's time.** In a local directory, it first loads all shards to see whether its time is hidden. Here that would add 64 requests to each operation of an overloaded pool.

**Names over 32 bytes stay local.** Go keeps each executable in a directory `DIGEST-d`, and the first 16 below each distributed parent would each have cost 64 copies.

**A local subdirectory takes the emptiest of three partitions, with a penalty of 1/16 for leaving.** With one alternative, a test that fills 80% of 8 small partitions got ENOSPC, since the alternatives filled as unevenly as by a hash.
The mean of all partitions would need 64 requests or a cache of unknown age.

## Measurements

The machine was loaded, so these are counts and CPU times. With 8 partitions, 3 hosts and 1,500 operations/s of small objects, the busiest server had this multiple of the mean CPU time, in runs of 3 s:

| HTTP, one directory | Mounts, one directory | Mounts, ccache's 256 directories |
|--:|--:|--:|
| 1.10 | 1.08 and 1.10 | 1.15 and 1.18 |

The next table has round trips and requests in the simulator, for a quiet directory with 200 names in 64 partitions.

| Operation | Round trips | Requests |
|---|--:|--:|
| `stat` | 3 | 127 |
| Listing: first, and unchanged | 5, 3 | 312, 188 |
| `chmod` | 16 | 739 |
| Rename, with its parent's barrier | 32 to 42 | 1,168 to 1,309 |
| `rmdir` | 5 | 320 |
| `mkdir`, with a refill in every partition | 212 to 396 | 724 to 779 |

## Mistakes

- `mkdir` first took up to 17,177 requests. Each refill repeats the attempt, and each attempt counted the parent's subdirectories in all partitions. The decision is now kept across attempts.
- `rmdir` first took 4,160 requests. It loaded one copy's shards after another, so that the first entry would end it, and each batch compares the whole read set. Now only the first copy has its own round trip.
- `mkfs` crashed, although every simulation passed. It maps the members, and so has no metadata cache, while simulated partitions are always remote.
- The first race test for the distribution missed its defect: moving a name writes the only shard anyway. It now also distributes an empty directory.
- The remedy for [bursts of first writes](../bugs/first-writes-cost-hosts-squared.md) took a high host index for a large farm. Partitioned pools assign indices at random, so there the host count limits the added shards.

## What remains

ccache calls `stat` on an entry's directory twice for each file that it stores. In the 16 distributed directories of its 256, each call needs all partitions.
A directory with over 16 names cannot become distributed, and `fsck --repair` corrects only one flipped bit of a copy, as of any directory's record.

**Tests.** `tests/simulation/{directory_placement,distributed_race}_test.cc`, the partitioned seeds, nine patches in `tests/defects`, and the two Spin models.

## The rules in full

The manual had these details at 3dff1cef, and now has a summary.

In a partitioned pool, a *local* directory has its inode and all its names in one partition. A *distributed* directory has a *copy* of its inode in every partition, and hashes its names over them.
Each copy has its own line, shards and path guards, and acts as an ordinary directory for the names of its partition. A new inode is in the partition of its name, so an operation on a file needs one partition.

| a directory becomes distributed | if |
|---|---|
| by `mkfs` | it is the root |
| by `cache create` or `import` | it is the given directory, a tree's root or one of their ancestors, and has at most 16 name records. One commit moves those to their partitions |
| by `mkdir`, or by `cache create` above it | its parent is a distributed directory of a cache tree with fewer than 16 other subdirectories, it is at most three levels below the tree's root, and its name has at most 32 bytes |
| by *overflowing* | it has more than 16 name records and gets another, while the entries of its partition are overfull. This needs [level](../../docs/operations/upgrades.md) 1 |

The names of an overflowed directory stay in its home, so one commit suffices for any size. A new name is hashed to another partition, and goes to the home only if that is much emptier.
A lookup tries both. Every insertion writes the bucket version in the hashed partition, which keeps the name unique (R5).

A directory stays distributed. The local directories of a fan-out spread over the partitions by their names. A subdirectory of a local directory stays in that partition,
unless one of two others is emptier by a sixteenth of its capacity, or has fewer entries by 1/64. A distributed directory below a local one is correct, but every path to it needs the local one's partition, so `cache create` and `status` warn of that.

Every change of the directory's record or times writes all copies in one commit, so an operation may use any copy. The record includes the directory's name.
A path walk takes the numbers of distributed directories from the host's memory, and checks the parent, the name and the link count in the copies of the partition in which the path ends.
A lookup of the directory itself uses a random copy. Hazard slots, locks and extended attributes belong to the *home* copy, which is freed last.

R6 holds in each copy, and `rmdir` writes the shards of all copies in one commit. For a rename, `chmod`, `chown`, `utimens` or a new budget, `kInvalidating` is a *barrier*:

1. The commit of the change sets the flag in all copies.
2. Each copy's shards and path guards are written. The copy records that, with its shard versions. One commit does this for as many copies as conflicts allow.
3. One commit clears the flag in all copies, once each has had step 2.

Nobody uses a flagged copy. A host that meets one polls it for 0.4 to 0.8 ms for each partition, and then takes steps 2 and 3 itself.

A batch for several partitions has no order, so a snapshot version is two equal rounds of loads of all shards. If three rounds differ, the listing begins a barrier that changes nothing.
No name changes between the last step 2 and step 3, so the recorded shard versions are a snapshot version, which the listing finds however slow it is.
After such a barrier, a host begins no other for nine times its duration, and at most 2 s. A full partition may record no versions, and the listing then publishes a priority request in every partition.

`stat` is exact. It loads the time of every shard, and validates one word of each copy, which counts its subdirectories. So `stat`, a listing and `rmdir` send requests to all partitions.
