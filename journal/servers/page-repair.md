# Pages are repaired through the open log

## The problem

A repair was a catch-up: one replica gave up its role, and its file was incomplete until the copy ended. Each fix of that mechanism chose another replica to give up its role, and moved the loss to another case:

| Case | Effect |
|---|---|
| [A machine is lost during the catch-up](../bugs/loss-of-damaged-primary-during-repair-loses-pool.md) | The pool is lost, for one flipped bit |
| [A host writes during the catch-up](../bugs/repair-beside-writer-overwrites-intact-backup.md) | The only intact copy of a page is overwritten |
| [The primary cannot give up its role](../bugs/primary-replicates-change-of-damaged-page.md) | It uses the damaged page, and gives a file's blocks to another |
| [A batch only loads a damaged word](../bugs/damaged-slot-of-primary-hides-file.md) | ENOENT for an existing file |
| [Both servers restart](../bugs/restart-of-all-servers-overwrites-intact-copy.md) | The page sums end with the process, so `promote --force` accepts all damage |

## The design

1. A primary uses no page that fails its sum, and refuses the batch. A damaged page is thus frozen, and its expected sum stays exact.
2. Either end of a log requests a damaged page from the other. No role changes, and no arbiter takes part.
3. A page without an intact copy stays marked, also in the target of a join. `fsck --repair` accepts it only if hosts have checksums for all of its bytes.
4. The sums are [written through](../bugs/damaged-sums-file-loses-intact-page.md) to a file beside the replica, which also [exposes a restore](../bugs/restored-replicas-serve-without-notice.md).

That deleted the request to rejoin, the repair of whole chunks, three ways to give up a role, the automatic acceptance of a page, and the second attempt of `fsck` to open a pool.
The roles and tickets are unchanged, so the Spin model is too. It has no pages; the simulator has.

## Decisions

| Question | Options | Choice |
|---|---|---|
| Where to hash | Under the mutex, for each operation: 35% more CPU time in a prototype. Outside it, once for each page | Outside. A page that matches its sum had no damage, whatever ran concurrently. Only a mismatch is hashed again under the mutex |
| When to verify a batch that only reads | Before it runs: damage in between is missed, and dependent ranges are unknown. Afterwards: a repair in between hides the damage | Afterwards, and the batch is refused if a repair counter has changed |
| Dependent loads of a writing batch | Their ranges are known only after the writes, which cannot be refused any more | They are reported as skipped, which a host must accept anyway |
| Plain reads | Verify all: a record of 192 bytes would cost 4 KiB of hashing. Verify none: hazard slots, loan records, the base image and pools without checksums stay exposed | All except the regions that have checksums of hosts |
| The first page | Nearly every write changes its batch count, so it would always mismatch outside the mutex, and a stopped partner never has its current content | The process keeps a copy of it, compares with that, and repairs from it |
| Who waits for a repair | The server: bulk reads are already on the socket. The host | The host repeats the request after a refusal frame. A coalesced request that meets a lost page is sent again batch by batch |
| A backup must apply a change to a damaged page | Send each page's sum in the log: exact, but 50% more bytes for each word. Keep the incremental sum | The incremental sum, which is wrong only if the changed word was the damaged one. A primary therefore also accepts a page that its current backup has verified |
| SIGKILL inside a change | The content checksum is invalid then, so nothing proves that the stored sums belong to the file. A mark for each page costs a cache miss | The sums file lists the pages of the running change, and the checksum word has the total of the others |
| Name of the sums file | `NAME.sums` matches the patterns with which procedures treat `NAME*` as replicas | `.NAME.sums`. A stale one does no harm, since its total must match |

The scrubber starts its first pass after an hour, because the start has just verified every page.

## What went wrong on the way

- **A skipped write accepted damage.** A write of a whole page is not verified, and its sum was recomputed afterwards, also if a failed comparison had skipped it. The earlier code had that too. Such a page now keeps its sum.
- **The first refusal was sent at once.** A primary that had lost its backup and its arbiter would have refused forever, and the host would have had no outage timeout. A refusal is now held like a result. It then also follows the backup's page, so the first repetition succeeds.
- **A change of all pages left a total of 0,** which an empty sums file matched. The word now includes the number of changing pages.
- **A new tag for a running change failed a test** whose batch raises the checksum word itself. The tag stays 0, as in earlier releases.
- **`fsck --repair` went on after a lost table page.** It could not read the table, and reported every record as leaked. It now stops before its other repairs, and names the remedy.
- **A simulated lost page was repaired from an empty file.** That was right: the page had never been written.

## Measurements

One member with two replicas and one mount ran on a machine with 32 cores and a load average above 50, so only ratios within a run mean much. The load was `poolfs bench --sizes small`.

40 bits were flipped in table slots of either replica, beside 2,000 operations/s. One run had no failover, no error and no wrong answer, and `fsck --repair` found a consistent pool.
Two earlier runs of version 1.2.0 had 23 and 25 failovers, 7 and 5 errors, 0 and 1 wrong answers, and a damaged pool.

| CPU seconds for 6 s at 2,000 operations/s, three alternating runs | Primary | Backup |
|---|---|---|
| Version 1.2.0 | 2.62, 3.00, 2.94 | 1.74, 2.09, 1.98 |
| With page repair | 3.03, 3.18, 2.77 | 1.78, 1.89, 1.71 |

| 12 clients in a closed loop for 6 s, four alternating runs | Operations/s | Primary's CPU time for each, µs | Backup's |
|---|---|---|---|
| Version 1.2.0 | 8,468; 8,683; 9,474; 6,722 | 184, 176, 173, 175 | 125, 120, 118, 122 |
| With page repair | 9,812; 6,724; 9,373; 2,753 | 193, 201, 196, 217 | 111, 119, 115, 127 |

The other load decided the throughput, so these runs show no difference in it, and did not saturate the mutex. In one profile of each version, hashing rose from 4% to 11% of the primary's time.
The later version also had unrelated changes of the mount.

The primary hashes more, since it verifies loads. The backup hashes less, since it verifies each page once for a record, and no longer for each effect.
The mutex still covers the hashing of the bytes that a batch writes. Whole pages could be hashed from the request beforehand, which was not built.

## Limits

- Damage between the verification and the access goes unnoticed in that batch.
- A damaged record or data block gives EIO although the backup is intact, until the scrubber or `fsck --repair` finds it. A host does not tell the server of a wrong checksum.
- A page is lost if a backup changes its damaged word, and the primary fails within the next round trip. SIGKILL of a backup inside that change accepts the damage in its file, which is then not the preferred one.
- With one lost table page of a 128 MiB pool, 77 of 3,000 new files gave EIO, and the mount kept running. `export` fails for such a pool until its file is accepted.
- A flipped bit in the current run's batch count still looks like an overwritten file, and ends the replica's role.

## Tests

`tests/replication_simulation/page_repair_test.cc`, `tests/replication/page_repair_test.cc`, `tests/replication/replica_driver_test.cc`, `ReplicaFileTest`, and the defect patches `replication20-*` and `replication21-*`.

## Every case of damage

The manual had these details at 3dff1cef, and now has a summary.

A server keeps a checksum of each 4 KiB page in the *sums file* `.NAME.sums` beside the replica's file `NAME`. It takes 0.2% of that file's size, and up to 140 kB more. Together with the empty file `.NAME.start`, it also shows whether the replica was restored.
A server verifies every page at its start and once an hour, or [less often](../../docs/operations/durability.md#starts-and-catch-ups) if it is durable. A primary also verifies each page that a batch uses, except the records and file data that hosts [verify themselves](../../docs/operations/maintenance.md#checksums-and-repair).

| Damage | What happens |
|---|---|
| A page is damaged in one running replica | That replica fetches the page from its partner. Calls that need the page wait for that, and no role changes. Damaged records and file data give EIO until the hourly pass or `poolfs fsck --repair` finds them |
| A page of the primary is damaged while its partner is stopped | Calls that need the page give EIO. The catch-up repairs it, unless the page was changed after the partner stopped |
| A page of records or file data has no intact copy | Writes to a part of it give EIO. `poolfs fsck --repair` accepts the page, and removes the damaged files |
| Any other page has no intact copy | Calls that need the page give EIO, and `export` fails. [Return to one copy](../../docs/operations/replication.md#operation), which accepts the page as it is, and then export the pool |
| A file is damaged at its server's start | It catches up. If it is the only current file, the member waits for `poolfs promote URL --force`, and then repairs its pages from the other file |
| That only current file also lacks a valid sums file | `promote` refuses, since nothing locates the damage. Put the sums file back, or accept the damage with `poolfs fsck --accept --force FILE`, or remove the file to discard its changes |
| Only a sums file is damaged, truncated or removed | A running server is not affected, and the next start rebuilds the file. A replica counts as restored if it has lost its sums file or `.NAME.start`, or if the header of its sums file is damaged at a start |
| A file was restored from a backup, or copied to another directory | It catches up if its partner is serving. Otherwise the member waits for `poolfs promote URL --force`, since it may lack confirmed changes. Only running mounts notice a rollback of whole block devices |

`poolfs status` and `poolfs_server_replica_damaged_pages` show the damaged pages that are not repaired yet.
