# Several parts of an upload in flight

## Problem

A PUT of 35 MB had 0.43 of nginx's rate at a round trip of 0.4 ms, and a GET 0.62. An upload had one transaction of 1 MiB in flight, so the link was idle during each
round trip, each refill of the reservation and each computation of checksums. A GET started its read-ahead only at its fourth MiB.

## Options

| Option | Verdict |
|---|---|
| Concurrent writes at their offsets | Not built. A [shared file](shared-upload-files.md) must have no hole: a racing upload of zeros would find its bytes there, and they would change later |
| Larger transactions | Not built. A batch has at most 4 MiB, and the link still idles between two |
| Send the data in an attempt that then fails on purpose, and rely on the retry | Not built. It counts as a conflict, and depends on the retry getting the same blocks |
| Send the data with an empty read set, wait for the previous part, and then load the inode and commit | Chosen |

A part has 2 MiB, and an upload has up to four in flight. The commits stay in order, so the file is still only appended to, and the format is unchanged.

A waiting part holds a worker and a slot of the listener, which its predecessor may need. So a process has at most four such parts, they take only slots that are free, and the wait ends after 200 ms.
After any failure, the part takes the ordinary path, and so does the rest of its upload. That covers a full pool, a racing upload and a timeout, so no result depends on the timing.
Only the creator of a shared file uses the pipeline, since a follower would send each part in vain. A mapped pool does not use it.

For a GET of a whole object, the read-ahead now starts before the first 2 MiB are sent.

## The announcement's partition

Every large upload opened and locked the root directory, and so needed one fixed server. A lock record needs no inode. In a partitioned pool, the upload's hash now selects one of
as many unused inode numbers as there are partitions. That also saves the open. An older host shares no file with a newer one, which costs only space.
A lock on the object's directory was rejected: a Bazel cache has one `cas` directory, whose locks are in one partition.
