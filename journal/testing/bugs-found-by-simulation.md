# Bugs found by simulation

## In the library

| Bug | Found by | Fix |
|---|---|---|
| Punching a hole committed the first partial block, the whole blocks and the last partial block as separate transactions. A reader saw half of a punch, and a crash or ENOSPC left half. If the range ended beyond the file, a further transaction also punched bytes that had been appended meanwhile | The linearizability checker, as a read that matched no order: 34 of the first 100,000 seeds, first 3516. I had suspected it from reading the code, and left unaligned punches in the workload to see whether the checker would notice | One transaction punches up to 1 MiB |
| On a remote host, a file with a name gave ESTALE, or EIO through its name, until an unrelated insertion changed its bucket. The host had cached "this inode is absent while the guard is unchanged", but a new inode is inserted without its guard. The early lookup came from a return from expiry, which revalidates the hazard slot of a creation in flight. The slot hint hid the wrong hint until it was evicted | The checker: seeds 88202 and 263684 of the first long run, and by their symptoms 465686 and 539396. It takes the remote backend, a pause beyond the lease inside a create, the maintenance thread running before the commit, and an eviction. `RaceTest.InodeLookupBeforeItsCreation` scripts it | The absence of an overlay inode is not cached |
| On a remote host, `stat` of a directory returned the link count from after a `mkdir` with the modification time from before it. A lane's time is read without validation, and its copy came from a fetch during which the lane's count had changed | The checker: seed 266259, once in about 550,000. `RaceTest.DirectoryAttributesAndMkdir` scripts it | The time is loaded again unless the read set was stable during the fetch |
| A fenced remote host that was interrupted while it claimed a new record returned EINTR, and its CAS arrived later. The record was then live without a host, until recovery or revocation freed it | The final check: seed 419969 | No interrupt ends the wait for the outcome of a claim |
| `open_at` with O_TRUNC by an unprivileged user truncated a file after a `chmod` had taken away that user's search permission. The transaction listed the file's words and only compared the directory's entry, which breaks R2. It is the only commit by name that changes no entry, so it had no lane | The checker: seed 1475932, once in two million. `RaceTest.TruncatingOpenAndChmod` scripts it | It lists a lane's time, the lane table word if there is no lane, or the guard of a directory that is only in the base image. Always listing the lane table word would fail every creation in flight in that directory |
| A lookup found a base name that had just been removed, with the link count from after the removal. A miss that ends a transaction is not validated, since it holds at some instant of its scan. This scan had met the inode's own slot under the same fingerprint, after a pause. The inode then came from the read set, which looked like reading nothing further | The checker: seed 5086847, once in four million, with fingerprints of a few bits. With 19 bits it needs two keys of one operation to collide in bucket and fingerprint. `TableTest` scripts it, and showed that a mapped host had the same gap | A miss is validated if the read set grew during its scan |
| A `utimens` that commits after a concurrent removal of the last name returns link count 1. The times are right; only the reply is stale | The checker: seed 52103, 1 in 100,000 | Documented in `file_system.h`, and the model accepts exactly this case. Removal would have to list the change time, and then every replacement of a cached object would conflict with its touches |

Noticed in a trace and left: after its host was fenced, a handle that had ever set a lock fails with
EIO, even if it had released that lock.

The first 3,000 seeds passed at the first attempt. I took that as a reason to doubt the simulator:
`simulator-search-power.md` has the measurement. The three remote bugs appeared in the first
long run; its first 88,000 seeds passed.

With these fixes, at commit 62f966e, seeds 0 to 999,999 passed.

Seeds 1,000,000 to 1,999,999 then ran at commit 3861a19, and two failed: 1475932 and 1697291.
After those fixes, seeds 2,000,000 to 5,999,999 gave one more failure: 5086847.

## In the simulator

| Symptom | Cause |
|---|---|
| Every seed reported a leak | Each worker keeps an emergency reserve for good. The check now allows exactly that much |
| A host record stayed `dead` or `fenced` (3 in 100,000) | The operator's `fence` died after its victim had left. The final check recovered only crashed hosts |
| ENOSPC from `unlink` on an idle pool (52 in 60,000) | An overlay file that shadows a base name needs a whiteout, which R8 allows to fail. The check had looked at the inode, not at the name |
| The checker's search exceeded 2 million configurations (seeds 37521, 142451) | Every EIO of a fenced host counted as an unknown outcome, up to 40 in one history. A broken lock is now a known refusal, and a client stops after two unknown outcomes |
| The same with one unknown outcome (seed 49168) | File content was a list of writes, so two orders of commuting writes hashed differently and the memoization never merged them. It is now a set of ranges whose hash depends only on the bytes |
| The crash-point test missed the defect patch that treats expiry as death | The other host's maintenance stopped right after the expiry. It now runs for a second lease |
| `stat` matched no order (74 in 30,000) | The library had changed which times `fallocate` and `truncate` set, to match tmpfs, and the model had not |
| The search exceeded its limit again (seed 1697291) | Six writes to one file had unknown outcomes, and no read came until the end, so each subset of them in each position among 12 later appends was a state of its own. A first search now lets such an operation take effect only until its caller learned that the outcome is unknown, and the full search runs if that fails. My first version of it refuted the history, and I suspected lost data. The final bytes showed every append in a valid order: the restriction had broken the shortcut that orders an operation without effect first |
| And once more in six million, with no unknown outcome (seed 7409934) | Several hosts made overlapping appends to one file that nobody read until the end. The search now tries first the append whose bytes a later read found at the file's end. That changes only the order of the search |

## Coverage of a million seeds

This run is from 72d6f97 or earlier.

Seeds 0 to 999,999 pass. With `--threads 12` on a busy 32-core AMD EPYC virtual machine they take
262 s, for 16.7 billion steps and 187 million recorded calls, 458,377 of them without a reply.

| Event | Count | Event | Count |
|---|---|---|---|
| Helping | 448,777 | Expired hosts | 1,714,916 |
| Rollbacks | 851,934 | Recovered hosts | 67,795 |
| Overflow probes | 706,760 | ENOSPC, data | 1,632,077 |
| Ring wraps | 7,548,075 | ENOSPC, records | 722,132 |
| Listing restarts | 37,819 | ENOSPC, words | 117,391 |
| Reconnections | 4,711,472 | ENOSPC, table | 1,176,987 |

Seeds 12,000,000 to 13,999,999 pass too.

## Twenty million seeds at 2de0224

A few hundred thousand seeds had passed, so the guess was that this run was a formality. Of 20,032,000 seeds, on 576 cores in four minutes, ten failed, for three causes.

| seeds | fault | fix |
|---|---|---|
| 335047535 | A remote `stat` of a directory returned an old access time with a newer modification time. A batch loads each word twice. The shard's time had changed in between, and its second value was later than the second load of the inode's times | Such a value makes the attempt validate. Loading it again instead would have cost a round trip for each further shard |
| 424058261 | `read_file()` of a base name returned the size that the file got only after it had lost that name. The miss in the overlay held during the bucket scan. The dependent reads then followed another name, with the same fingerprint, to the same inode, whose stable words needed no validation | After a miss, no word of the same batch counts as validated |
| Eight, such as 299064614 | An operator fenced the temporary incarnation with which a host was recovering a dead one. The host took that fence for its own, joined again, and left its live record behind | `Host::recover()` does not pass that fence on |

Each has a scripted test that fails without its fix. For the second, 292 names in each of two scripted races did not produce the collision, so its test drives `Transaction` directly.
No test of round trips changed. At 6fdc0c9 the same 20,032,000 seeds pass.
