# Which partitions a host evicts from

## Problem

A sample from the whole tree has its candidates in every partition. Evicting 1,000 of them from 64 partitions takes three hazard scans in each, of up to 160 kB with 1,000 hosts:
30 MB for one round, of which the pool runs 40 a second. So a round must concentrate on few partitions. But the budget is pool-wide, and the oldest entries should go first.

## Options

The plan was to evict in the fuller of two random partitions. That confuses fullness with age. A partition that holds source trees is always the fuller one,
and loses its cache entries however new they are, although the pool has room.

A throwaway model compared the policies: 16 partitions, a budget of 60,000 files, 400,000 insertions, and rounds that evict the oldest 100 of 600 candidates. A sample takes
further partitions until it is full. Cells are the share of the newest 30,000 files that remains, from one run.

| The sample comes from | Uniform | Two partitions have other files | One partition has 76% of the tree |
|---|--:|--:|--:|
| All partitions | 1.000 | 1.000 | 1.000 |
| One at random | 0.976 | 0.976 | 0.787 |
| The fuller of two | 1.000 | 0.922 | 0.787 |
| Two at random, whose candidates compete | 1.000 | 1.000 | 0.786 |
| The one whose last sample was oldest, and one at random (chosen) | 1.000 | 1.000 | 1.000 |
| The same for hosts that forget after 40 rounds | 1.000 | 1.000 | 0.982 |

`PartitionBudgetTest` runs the real code with a budget of 1,200 files. There the chosen policy sends 15,700 requests in all, and whole-tree samples 19,400.
That test does not tell the policies apart: its partitions are so small that every sample takes several.

## The walk

The name of a distributed directory is in one partition, and its files are in all. A walk of one partition would therefore miss most directories. So a host searches for the distributed
directories every 20 s, by the subdirectory count of each copy, and each partition's walk starts from all of them. Any other distributed directory that a walk meets is expanded in all partitions.
It is met by one walk in *P*, so its expected share stays right, and the search need be neither complete nor fresh.

## A full partition

Under pressure, a host first takes a partition that is over 94% full. An operation that still lacks space evicts only entries that free something in its partition.

A file that a mount has renamed has its inode in another partition than its name. A sample by names then has its inodes everywhere, and needs the hazard scans of all partitions again.
An inode does not know its name, so sampling inodes is no alternative. This cost has not been measured with many hosts.

## A fault found on the way

The walk follows the slot hint of each name, and looks the inode up only if the hint is wrong. It accepted only records of the kind without an origin, which no host has written since origins exist.
So every sampled inode was looked up by a validated transaction, in every kind of pool. No test noticed, since the result was the same.
