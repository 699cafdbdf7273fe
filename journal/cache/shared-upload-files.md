# Racing uploads share one file

**Problem.** After a commit, many builds upload the same blob at once. Each upload had an unnamed
file of its own, and the pool evicted entries for every copy, although one copy stays.
See [the bug](../bugs/concurrent-uploads-evict-cache.md). The racers are usually on different hosts,
since each host has its own listener.

**Options.** Only the last was built.

| Option | Outcome |
|---|---|
| Refuse an upload that would have to evict | A full pool is the steady state, so every large upload would fail |
| Followers stop reading until a leader has published | A stalled client or a paused host blocks the others, or a timeout decides the result |
| Hash and discard the body of a follower | The follower has nothing to store if the leader's client disconnects. It also covers only content-addressed names |
| Spool the body to a local disk, and copy it when it is complete | The only option that also covers interrupted uploads. It needs a disk and a limit on every host, and ends the overlap of receiving and storing. Bodies that end together are still copied at the same time by each host |
| One file per host, found in memory | 48 hosts still store 48 copies |
| One append-only file for all hosts | Chosen. No upload waits, and no result depends on timing |

**Protocol.** An upload appends each part with the condition that the file ends at the part's
offset. If the condition is false, another upload was faster, so it reads the part and compares.
At a difference it moves to another file and copies its prefix. The commit requires the file's size
to be the upload's. If another upload has published the file meanwhile, the commit only checks that
the name still refers to it, and renews the times. An existing object is compared in the same way,
so a repeated upload takes no space at all. Only uploads of one user share, since a file has one owner.

**How racers find the file.**

| Option | Outcome |
|---|---|
| A temporary name | Visible in listings, left behind by a crash, and the directory may not exist yet |
| A scan of the orphans | The reclaim bitmap has about 40 MB in a pool of 512 GB, and two concurrent scans do not agree on one file |
| A table of hints, or a new record kind | A change of the format, with its own cleanup |
| A byte-range lock on the root directory, whose owner is the inode number | Chosen. Setting it is atomic, and the existing code removes it after a crash. The kernel never forwards `fcntl` locks of directories, so no program sees it |

The lock is only a hint, since every byte is compared. Announcing costs an open and a commit, so an
upload below 1/4,096 of the pool does not share: 128 MiB on a pool of 512 GiB. An upload of unknown
size shares from its second part.

**Wrong guesses.**

- The first design moved to a private file at a difference. One client with a wrong body that is
  ahead of the others would then give each of them a copy again. So the next file is announced too,
  under a key that includes the previous inode, the offset and the differing part.
- The first implementation released an announcement when its creator left the file. The simulator
  showed up to four copies for two contents (198 blocks, against a bound of 158), because later uploads no
  longer found the first file. An upload now keeps its announcements, and their files, until it ends.

**Result.** `cache/racing_uploads_evict_half_of_full_pool`: 24 clients, a blob of 20 MiB, a full pool of 512 MiB. One run each.

| | uploads that succeed | older entries that remain |
|---|---|---|
| before, 1 host | 12 | 848 of 1,693 |
| after, 1 host | 24 | 1,574 of 1,667 |
| before, 8 hosts and one more client with a wrong body | 11 | 816 of 1,660 |
| after, the same | 24 | 1,419 of 1,682 |

With a memory server, 1,575 of 1,658 and 1,412 of 1,661 remain.

**What stays.** Bytes that turn out not to stay still displace entries while they are in the pool:
those of an interrupted upload, of a wrong digest, and of different bodies for one name. The server
cannot know that in advance. All uploads together still take at most half of a tree.

**Found by independent testing.** Each has a script in `tests/regressions/cache/`, or a test in `tests/library/cache_tree/`.

| Bug | Cause | Fix |
|---|---|---|
| `prune --created-on` kept an entry of that host | The shared file had the origin of a stalled upload on another host, whose first bytes were equal | The publication stores its own origin |
| An upload above the free space emptied a tree without a budget, through `prune --watch` | The space check counted the old object of that name as already stored | Only a racing upload's file counts. A repeated upload of equal bytes needs the free space again, as in version 1.2 |
| A `Range` of a mutable file ended early when its name was replaced | Any new version failed a range, and an unlink makes one | **Open.** My first fix accepted a new link count with an equal time, and a second test got new bytes under the old `ETag` from that. Comparing the overwrite guard passed both scripts, but that guard need not change for a write into a hole. An early end is safe, so both fixes are gone |
| A signed artifact missed while it was being replaced, at a round trip of 300 ms | The signature was a second read, by which the file had been freed | `read_file()` opens a file that has extended attributes. Repeating the lookup was rejected, since it can fail for ever. A `HEAD` opens nothing, and first omitted the signature after such a race. It is now repeated as a `GET` |
| `cache create --pool` ignored a set-group-ID parent | It always set the process's group | It keeps an inherited group |
