# Deleting the striped backend

## Problem

A pool on several servers could be striped or partitioned. Each kind had its own rule for validating a read, for reconnecting after a lost write and for placing replicas on
a ring, and the default was the one whose member 0 limits the whole pool. Most tests of replication and of server faults ran only on stripes.

## What went

| Part | Its purpose on stripes |
|---|---|
| `pool/striped`, stripe versions, and the version that a transaction passed with its comparisons | Validating a read of another member without asking member 0 |
| The second queue of abandoned writes, its checks in the allocator, and metadata-only connections | Letting metadata calls continue while a data member was down. On partitions every member commits, so an abandoned write stops its host's calls until it is resolved |
| Splitting the root of a fragmented cache entry, and reclaiming such trees in groups | Keeping the inode on member 0. On partitions its block is in the same partition, and a lookup still takes one batch (`FragmentedEntryTest`) |
| Metadata machines, and the follower that found their arbiter | Every machine now has several peers |
| `mkfs --servers` and `--member` | `mkfs --partitions` creates all files |

## Converting an existing pool

| Option | Verdict |
|---|---|
| Export with the old binary | No code, but version 1.0 to 1.2 would have to stay installed, and no test could follow the procedure on the frozen pools |
| Serve the old files, and export over the network | The servers would keep the striped placement, the election and the high-water marks of stripes, and they write to the files |
| Map all stripes into one address range | 96 GB of 128 KiB stripes are 786,000 mappings, and `vm.max_map_count` is 65,530 |
| **`export --striped` on the stopped files** | One file of 230 lines. The cost is that all files must be on one machine, where a disk suffices |

The files are mapped copy-on-write, so the export can join as a host, complete unfinished transactions and recover dead hosts without changing a byte. It runs no maintenance, which could evict.
Of two replicas it takes the higher term. It refuses what an election would refuse: a torn file, a paired file without its partner, and a member that lacks a batch on which another depends.

Every other path is refused in `decode_superblock()`. That alone was unsafe: a server treats a superblock that it cannot decode as damage, and waits for its peer to overwrite the file.
So `open_replica_file()` fails for a striped file, as it does for a format of the future.

A new ring reuses the paths `pool` and `pool.1`, and each old machine has one of them. So a new server always meets an old file before it creates anything.

## The partition count of a restart

A server takes the count from its files 0 and 1, which every machine has for any count. A machine without files asks the first members, whose placement does not depend on the count.
If nobody answers, it plans the default. A pool with another count then makes it exit with that count in the message, before it has created a file.

## Wrong guesses

- The first procedure extracted only the sealed paths into the new base directory. The root of a new pool is pinned with the mode of that directory, so the import reported a root of mode 777 as omitted.
  The procedure now extracts the root too.
- The manifest script seemed to hang the export. It was hashing an image, which an export has as a sparse file of 64 GiB.
- About 60 fault tests injected nothing on their first run with partitions, since the hash seed put their file on another member than the one behind the proxy. Only their minimum counts of cut points showed that.
  `MemberServers` now finds a name or a pool for a given member.
- A name of two hexadecimal digits does not select a fixed partition: the rotation starts at a hash. Three consecutive names reach three partitions.

## Found by the moved tests

A host that found a member to be an older copy kept its claim on that member's verification. Every later host waited 500 ms for the claimant before it failed too, so
the 50 refusals of `ReplacedMemberTest.OlderCopyIsRefusedUntilTheLatestFileReturns` took 26 s on a loaded machine. The claim now becomes a refusal, for which nobody waits, and the test takes under 1 s.
An older program takes that word for the claim of another run.
