# A publish in one round trip

## Problem

A `PUT` of a new name took two round trips: the data beside the lookup of the name, and then the commit. With two copies both are writes, so each also waits for the backup.

## What it takes

`rename` and `O_EXCL` already let the commit check that a name is absent. A publish lacked two things.

- **Path guards.** Other hosts write them all the time, so a cached word is always stale. The commit now retags each guard, and compares the directories afterwards.
  Only one partition orders its operations, so the guard must be that of the copy which the attempt has loaded. Otherwise the old way applies.
- **The data came after the assumptions**, so a wrong guess skipped it, and the retry sent it again. It now comes first, which also deleted the code that tracked skipped writes.

## When to assume

A wrong assumption costs a round trip: a replacement would take three instead of two, and a lost `If-None-Match` two instead of one.

| Option | Verdict |
|---|---|
| Always | Makes a workload of replacements half as slow again |
| Only after a miss on this host | Misses every client that uploads without asking, and those that ask another gateway |
| Add the dependent reads of the lookup to the commit | Every new name would pay for 28 further operations on the server |
| Unless the worker's previous publish found its name | **Chosen.** One bit, and right for both pure workloads |

Round trips counted by one server, 400 operations each (`RoundTripTest.PublicationAtAPath`):

| | Median | Mean |
|---|--:|--:|
| New name | 1 | 1.20 |
| New name after a miss | 1 | 1.20 |
| Replacement | 2 | 2.15 |

The means include refills, which a daemon does in the background. Without a preceding miss, the name's slot is a guess that fails as often as the table is full. That costs the second round trip, as before.
