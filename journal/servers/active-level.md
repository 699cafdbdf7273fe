# An active level, so that later upgrades stop nothing

## Problem

Up to 1.2.0, the handshake demanded equal protocol versions, the replicas' messages were raw structures of a fixed size, and the first
new host set feature bits that excluded the old ones. Every upgrade therefore stopped all hosts and servers. Partitions change the format anyway,
so this release had to ship whatever an *older* program needs in order to run beside a later one. What the later one needs can wait for it.

## Decisions

**One number.** Level *N* has protocol version 5 + *N*. Two independent numbers would allow a change of the format without one of the protocol,
but a version that changes no frame costs nothing, and the operator then has one thing to compare.

**The handshake keeps its frames.** The challenge already had the server's version, and the client now answers with the lower of the two. A range in the challenge
was the first idea. It would only let a client report that it is too old one message earlier, which a refusal code does too.

**Only messages with a text got a length.** A frame has its size already, so a receiver can skip appended fields. Three messages end in an address or a list of them,
and these start with the size of their fields.

| Where a host names its level | Result |
|---|---|
| In its info text | A plain write after the claim, so an activation would meet records without a level |
| In a further word | Changes the layout of mapped pools |
| **In 8 bits of its incarnation** | Atomic with the claim. Level 0 keeps today's encoding, and later levels keep 48 random bits |

| Where the pool stores its level | Result |
|---|---|
| In the superblock | The field and the checksum take two CASes, in each of up to 64 members |
| **In a global word** | One CAS. Attaching reads 8 more bytes, and servers other than that of member 0 [must ask for it](../bugs/earlier-level-server-serves-after-activation.md) |

| How a join excludes an activation | Result |
|---|---|
| Every join writes the level word | Each of 1,000 restarting hosts makes the activation start again, even if it is new |
| **The activation stores a proposal, and only a host that lacks that level withdraws it** | An ordinary join adds one load |

## Tests

`tests/cli/level_test.cc` takes a replicated pool through an upgrade, a downgrade of one host and the activation. The later release is the same binary
with `POOLFS_TEST_HIGHEST_LEVEL=1`, so this shows the negotiation and the refusals, and not that two different programs agree. A second test runs a whole join before each batch
of an activation, and a whole activation before each batch of a join. Exactly one of the two must succeed.
