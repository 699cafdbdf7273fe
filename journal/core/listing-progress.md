# A listing that ends beside fast writers

## Problem

A listing restarted when any worker's ring had dropped an entry and the directory had changed at all. The dropped entry
might have been anyone's. One mapped host that renamed in a loop, with one rename in 1,000 in the listed directory, kept
every listing of 100,000 entries from ending, a mapped one too.

## Options

| option | verdict |
|---|---|
| larger rings, or draining them more often | moves the limit: a ring of 4,096 lasts a few milliseconds beside a mapped writer |
| **count the records at the cut, and stop when all are found** | chosen. Other directories no longer matter, nor do names that are born after the cut. Not enough by itself when old names die faster than the rings are read |
| make writers wait, as an `Announcement` does for a short operation | a scan takes up to seconds |
| a mapped host lists on behalf of the remote one | a mapped listing is overrun as well |
| a flag in the directory's inode makes removals leave tombstones | setting it fails every writer in flight, a dead reader leaves tombstones that no sweep can find, and removing them conflicts with the writers |
| an unnamed directory, held open by the reader, collects the removed records | a paused reader holds the space for a whole lease, and each reader needs its own copies |
| **an advisory request with a deadline; writers add copies to private trees** | chosen, for the third attempt |

Only the chosen two were built. The count is what makes the request cheap. It alone proves a listing complete, so the request needs
no atomicity: it is in no read set, it expires by the clock, a writer without space ignores it, and anyone may free the copies.

The entry count that lanes already had was not enough: in a base directory, a lost whiteout and a lost new name cancel out.
The record count shares that word.

## Results

`poolfs_library_bench listing --hosts 1,4`, 100,000 entries, on a shared machine at a load average of 25 or more. The old code was
run once, and stopped after 2 s. The new figures are from three runs.

| beside | | before | after |
|---|---|---|---|
| a writer mostly in another directory | mapped | 929 restarts, no end | 12 to 20 ms, 0 restarts |
| | loopback | 470, no end | 44 to 73 ms, 2 |
| | 4 ms | 28, no end | 337 to 350 ms, 2 |
| 4 writers that rename all entries | mapped | 714, no end | 31 to 38 ms, 2 |
| | loopback | 425, no end | 92 to 145 ms, 2 |
| | 4 ms | 28, no end | 735 to 785 ms, 2 |

Fewer than 2 restarts is the gain of the count by itself, as in `RenamesInAnotherDirectoryCauseNoRestart`. The other rows needed retention.

## Details that mattered

- **A writer must not copy everything.** A mapped host could fill the record heap within the second that a request lasts.
  It loads the lane versions when it first sees a request, and skips the records born more than 512 versions later.
  That margin suffices because the request and the cut are in one batch. A remote host sees the request late, so it
  copies everything; its round trips bound the rate.
- **The cut could starve too.** Resolving a mark on a version word takes a round trip, after which the word has changed again.
  After two conflicts, one batch now has up to 128 collects, and any two equal ones without marks will do.

## Wrong guesses

- That a writer's time between loading the request word and committing is too short to matter. With 48 writers on 32 busy
  cores, one is nearly always preempted there. Its record went only to its ring, which it overran on waking. A listing of 10,000 entries
  took 9 restarts on loopback, and had not ended after 7 at 4 ms. The first removal that sees a request now also copies the last two entries of its
  own ring. The same runs then took 2 restarts, and 0.07 to 0.7 s and 1.1 to 2.0 s.
- The first simulator test of that race failed with and without the fix. Its pool had 256 records, and the copies had filled it. That is the
  remaining limit: without free records or pages, a listing is only lock-free.
- That the remote variant of `RestartsAtMostTwice` failed because a remote writer does not copy its previous removal. Doing so changed nothing.
  Its copies had filled the 256 records in one of 64 third attempts. The pool of that test now has space for a copy from every rename.

## Left

Retention could replace the rings, which would save three words in every removal. Every listing of a changing directory
would then make requests, and none would be helped on a full pool. Not tried.
