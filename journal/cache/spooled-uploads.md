# Uploads that find the pool full

## Problem

A listener stores each part of a large upload as it arrives. On a full pool, each part evicted. So an upload that was [interrupted](../bugs/interrupted-upload-evicts-entries.md), or had a wrong digest, evicted up to half of a tree for bytes that did not stay.
Cancelled jobs are routine in CI. And [concurrent uploads](../bugs/concurrent-uploads-exceed-pool-and-fail.md) evicted for their sum, until they were refused.

## Options

Only the last was built.

| Option | Outcome |
|---|---|
| Refuse an upload that does not fit into the free tenth | Objects between a tenth and a half of the pool could never be stored |
| Spool every large upload | It adds a copy to each, and ends the [pipelining](pipelined-uploads.md), although nearly all fit into the free space |
| Spool only the parts after the first ENOSPC | The prefixes of waiting uploads keep the pool full, so every other write evicts by itself, and the upload that completes first may find no room |
| **At the first ENOSPC, move the whole upload to `$TMPDIR`** | It reads its prefix back once, and then holds nothing in the pool |

## The mechanism

A part is written with `Caller::may_evict` cleared. Its search for space returns reservations and frees orphans, and then gives ENOSPC. The background eviction ignores the upload too, since that is [transient space](transient-space.md).
While an upload is spooled, each part checks the size limit of its tree, so an endless body cannot fill `$TMPDIR`. After the digest is verified, a process stores one spooled upload at a time.

Hosts still compete. The rule that files without a name take at most half of a tree then refuses some with EFBIG. The plan was to exempt the oldest upload, but that leaves the others refused.
A spooled upload can simply be stored again. So it releases its file and repeats the commit after a random delay, up to six times and for at most 6.3 s.

If `$TMPDIR` is missing, or the spools of the process would take over half of its free space, the upload evicts as before. Failing it would turn a lost entry into a failed build.

## Limits

- Other writes evict a little earlier while incomplete uploads take the free space, but only as much as they store.
- A write through a mount has no end that it could wait for, and evicts as before.

## Cost

None for an upload that fits into the free space. A spooled one is written to a local file and read again, and waits for the other spooled uploads of its host.
