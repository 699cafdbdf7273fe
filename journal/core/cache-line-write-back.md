# Cache-line write-back on a DAX device

## Problem

A host that loses power loses its dirty cache lines, while the pool survives. If the line of a commit CAS had
reached the device and a payload line had not, other hosts would read garbage. So on a DAX device each
modification must reach memory before the next one that depends on it.

## Decision

The batch interpreter follows every write, store and CAS with `clwb` on its lines and one `sfence`. The layers
above know nothing of it, and the crash states of a host are then those that the simulator explores: a prefix
of a batch, with a partial last write. A failed CAS is written back too, since it takes the line exclusively
and may inherit another core's dirty data. The choice is a template parameter, so a file pays one branch for
each batch.

## Cost

`MappedPoolOptions::is_write_back_forced` turns the same code on for a file. Measured with a throwaway program
on DRAM (4 GiB, huge pages, one thread, AMD EPYC virtual machine), range of three runs, one `execute` call each:

| | without | with write-back |
|---|---|---|
| load of a cached word | 4.5 to 9.7 ns | 5.5 to 10.4 ns |
| CAS on one word | 11 to 15 ns | 190 to 213 ns |
| commit of 8 words (17 CASes), cached | 0.27 to 0.34 µs | 3.9 to 4.2 µs |
| commit of 8 random words | 0.88 to 1.10 µs | 4.7 to 4.9 µs |
| write of 4 KiB | 0.27 to 0.41 µs | 0.55 to 0.63 µs |
| write of 32 KiB | 1.5 to 2.1 µs | 2.1 to 4.0 µs |
| write of 1 MiB | 56 to 74 µs | 81 to 116 µs |

Write-back costs one memory round trip, about 0.2 µs, for each modifying operation, and little for each further
line of a copy. The guess had been that payloads would dominate. They do not: a commit pays more than a 32 KiB
write does.

## Not done

The marks of a transaction need to be in memory only before its primary, and not before each other, so a commit
could wait three or four times instead of 20. A locked instruction waits for earlier `clwb`s, so that needs
the write-backs deferred to points that the transaction layer names in the batch, and it adds crash states that
are no prefix. It would save about 3 µs a commit, against about 10 µs for one FUSE request. It should wait for
CXL hardware, where it can be measured and tested with a real power loss.

## The probes of check-fabric

The manual had these details at 3dff1cef, and now has a summary.

Before `mkfs`, run this on each host, within two minutes of each other:

```sh
poolfs check-fabric /dev/dax0.0 --hosts 4
```

The hosts wait for each other, run three probes for 10 s, and all exit with 1 if any of them saw a violation.

| Probe | Fails when |
|---|---|
| All hosts increment one 16-byte word by CAS | An increment is lost, or a load returns halves of two words |
| Each host writes a payload and then swaps a version word | Another host sees the version without its payload, or never sees it |
| Each pair of hosts stores, fences and loads the other's word | Both miss the other's store |

The check uses the first 2 MiB, and leaves them zero-filled. It refuses a pool that has any other byte than zero
there, or in 1,024 samples of the rest, so it cannot damage a file system. After an interrupted check, run
`poolfs check-fabric POOL --reset` on one host. A pass shows that no violation occurred in that run, and does not
prove that none can.

To see it work without a fabric, use two processes and a file:

```sh
truncate -s 2M /dev/shm/scratch
poolfs check-fabric /dev/shm/scratch & poolfs check-fabric /dev/shm/scratch
wait; rm /dev/shm/scratch
```
