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

A waiting part holds a worker and a slot of the listener, which its predecessor may need. So a part is pipelined only while the process has fewer than four in flight, which also leaves a flood of uploads as it was. Such parts take only slots that are free, and the wait ends after 200 ms.
After any failure, the part takes the ordinary path, and so does the rest of its upload. That covers a full pool, a racing upload and a timeout, so no result depends on the timing.
Only the creator of a shared file uses the pipeline, since a follower would send each part in vain. A mapped pool does not use it.

For a GET of a whole object, the read-ahead now starts before the first 2 MiB are sent.

## The announcement's partition

Every large upload opened and locked the root directory, and so needed one fixed server. A lock record needs no inode. In a partitioned pool, the upload's hash now selects one of
as many unused inode numbers as there are partitions. That also saves the open. An older host shares no file with a newer one, which costs only space.
A lock on the object's directory was rejected: a Bazel cache has one `cas` directory, whose locks are in one partition.

## Gain

Median MB/s of 11 objects of 35 MB, through one gateway and one memory server. The runs alternated, at a load average of 28 on 32 cores. The last row is one run, at a load of 80.

| | PUT, nginx | Before | After | GET, nginx | Before | After |
|---|--:|--:|--:|--:|--:|--:|
| Round trip of 0.4 ms | 1,294 | 622 | 1,109 | 1,984 | 1,883 | 2,133 |
| | 1,366 | 608 | 1,235 | 2,019 | 1,772 | 1,953 |
| | 1,502 | 673 | 1,236 | 2,101 | 2,036 | 1,890 |
| 4 ms, with three parts in flight | 348 | 82 | 175 | 359 | 150 | 417 |

A PUT rose from 0.45–0.48 to 0.82–0.90 of nginx, and a GET from 0.88–0.97 to 0.90–1.07. The earlier read-ahead is the only change of a GET, and only the run at 4 ms resolves it.
At a load of 67, a PUT had 0.64 and a GET 0.55 to 0.66, since a request passes through more threads than in nginx. The host's CPU time for a PUT fell from 27–30 to 24–28 ms.

## Why a PUT misses nginx's rate

A trace of the batches shows one commit for each part, without a conflict, and a refill of two round trips for about every third part, beside the other parts' data.
But the link is idle for 11 round trips: 2 for the check of the space, 1 to look for an equal object, 3 to create the file, 2 for its announcement, and 3 for the publication.
At 0.45 ms each, that adds 5 ms to nginx's 25, so the roofline of this design is 0.84. One of the last three looked for missing directories, which now happens only after a failed publication. Its gain, about 2%, is not measured.
The first eight could overlap with the data if a part were sent before its file exists. That needs the file's partition in advance, and is not built.

## Tests

`PipelinedUploadTest` runs an earlier part inside the wait of a later one. The simulator has races, every crash point, and a partitioned pool.
