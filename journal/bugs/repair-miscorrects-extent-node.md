# `fsck --repair` could give a file the blocks of another

**Who found it.** The design of the [checksums](../core/checksums.md) admitted it.

**How it showed.** A test searches for wide damage of an extent node that the checksum takes for one flipped bit. The repair "corrected" it.

**Cause.** The node's checksum has 23 bits, and a node has up to 32,768. Data checksums belong to blocks, not to files, so they do not expose the wrong target.

**Fix.** The repair first checks the whole file with the correction applied to a copy: order, block count and size must agree, and each block of a corrected leaf must be allocated and have no other owner. No host can free those blocks, so this works beside writers. Otherwise the file is removed, like any with wider damage.

**Test.** `ChecksumTest.WideDamageOfAnExtentNodeIsNotTakenForOneFlippedBit`.

## Fields that nothing else constrains

Version 1.3.0 still miscorrected damage if it and the false bit all lay in the offsets of a sparse file, the bits for unwritten extents, or targets in the base image. The file then had wrong bytes.

**Fix.** Each correction must also be *necessary*: the file must be inconsistent without it. Only then does something besides the checksum point to that bit.
A list of the unconstrained fields was the first plan. But whether an offset is constrained depends on its neighbours, and the second check needs no such list.

**Test.** `ChecksumTest.DamageOfASparseOffsetIsNotTakenForOneFlippedBit`.

**Cost.** One truly flipped bit in such a field is no longer corrected, and its file is removed like any other damaged one. The two cases have the same bytes and the same checksum, so no repair can tell them apart.

**Limit.** A miscorrected shard table is reported by the check after the repair.
