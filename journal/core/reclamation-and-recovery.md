# Reclamation and recovery

## Problem

A replaced object may be open in a linker on another host, and that host may be paused for minutes or
dead. The pool must keep turning over meanwhile.

## Options for open files

| option | verdict |
|---|---|
| epochs | one paused host stops all reclamation |
| reference counts in the inode | every open of a hot object writes one shared word, and a dead host's counts stay |
| validation only | safe, but a linker gets ESTALE when its input loses a publish race |
| hazard slots and validation (chosen) | an open is one private store and a fence |

Reclaiming costs a scan of all hosts' hazard slots, so a host queues its orphans for 400 ms and scans once
per 2,048. The reclaim bitmap has every orphan, and each host sweeps 2,048 of its words a second to find
what a dead host left.

## Recovery by taking over the record

The starting design has the recoverer free a dead host's reservations with its own workers, listing the
dead record in each transaction. Counterexample: all `--max-hosts` records belong to dead hosts, as after
a power failure of the farm. Nobody can join, so nobody has a worker to recover with.

So the recoverer claims the dead record as a new incarnation, settles its workers and leaves. That is the
code of an ordinary join and unmount, and there is no recovery path that can be interrupted halfway. R10
is unchanged: only a dead record gets a new owner. The price is that a paused recoverer holds one record
and its small reservations, as any paused host does.

Wrong guess: we missed that a record under recovery looks live. With 48 hosts on 48 records, restarting a
killed remote host failed with "all host records are in use". A join now waits up to 5 s for a record.

## Evidence of death

The starting design keeps the boot ID and the state file's device and inode numbers in the host record. A
host that dies between claiming the record and writing them leaves no evidence. The state file is named by
the incarnation, holds those three values itself, and is locked before the claim.
