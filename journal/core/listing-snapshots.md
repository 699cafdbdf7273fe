# Sharing and updating directory snapshots

## Problem

Each handle copied the whole directory at its first `readdir`. Go's `os.RemoveAll` reads 1,024 names, removes them and
reopens the directory, so it was quadratic.

## Options

A listing that has returned some entries cannot restart. If its reader then pauses while every entry is renamed, the rest of
the snapshot must be somewhere: in the pool, or already in the reader's memory.

| option | verdict |
|---|---|
| scan on demand at a fixed cut, and keep removed records in the pool | its first `readdir` is O(1), but a paused host either holds the space for ever or gets an error |
| the same, with a background thread that finishes the scan | moves the problem from a paused program to a paused daemon |
| scan on demand at the current state, and let a rename keep its listing slot | POSIX allows it, but it is no snapshot: a replacing rename shows both names if the source's slot comes first |
| **one complete snapshot per host and directory, advanced by differences** | chosen, and the only one built |

| to find the differences | verdict |
|---|---|
| a log of the host's own changes | useless when another host changes the directory too |
| a version in every index page | each change would list its page's ancestors, and hosts would conflict there |
| births in the rings too | three more words in every create |
| **compare the stamps of all slots** | chosen as the general case: 17 bytes per entry, and no record |
| **deaths from the rings** | chosen as the fast case. A version advances by births + deaths and the record count by births − deaths, so two cuts give the number of deaths to find |

Entries are packed into immutable chunks of up to 256, ordered by listing slot. A new snapshot copies the chunk pointers and
the changed chunks. A `readdir` offset stays an index: slot numbers would exceed 2³¹ on the largest pools, and 32-bit programs would get EOVERFLOW.

## Results

Through a mount, "before" is e0917c4, so those rows include other changes. The machine was shared, at a load average of 15 or more.

| | before | after | from |
|---|---|---|---|
| 200 handles on 20,000 entries | 474 MiB, 1.3 s | 1.7 MiB, 0.04 s | sharing |
| the same, with a removal before each open | 463 MiB, 1.3 s | 3.5 MiB, 0.05 s | chunks |
| first listing of 100,000 entries, 4 ms round trip | 291 ms | 132 to 170 ms | validating whole pages, not slots; no ring drain at each step |
| the same again | 300 ms | 4.2 to 4.6 ms | sharing |
| again after 100 renames | 279 ms | 56 to 59 ms | differences |
| `os.RemoveAll`, 100,000 entries, mapped, three runs | 4.5 to 5.5 s | 3.5 to 4.2 s | differences |
| `rm -rf` in the same runs | 3.2 to 4.4 s | 3.5 to 4.4 s | |
| `os.RemoveAll`, a million entries, one run | 161 s | 36 s | differences |

The first listing on loopback did not gain: 28 to 41 ms before, 33 to 52 ms after.

## What remains

The listing is now a small part of most programs in `bench/listings.sh`. For a directory of five files over TCP, `find` made
3 lookups, 3 attribute requests, one OPENDIR and one RELEASEDIR, and took 18 round trips (25 before). `ls -lR` made 38 lookups.
Those requests, and the pool lock that lets `flock` on a directory exclude other hosts, cost more than the entries.
