# Looking up a name whose inode is in another partition

## Problem

A temporary file is created in the partition of its temporary name, and its inode never moves. After the rename, a lookup needs the name in one partition and the inode in another.
A batch for two partitions has no order, so the second round trip could not validate what it loaded, and a third compared everything again.

## Options

| Option | Verdict |
|---|---|
| Store the transaction ID of the inode's slot in the name record | The plan. It changes the format, and only helps this one lookup |
| Compare the transaction IDs of the two slots | **Chosen.** No format change, and six lines in `Transaction` |
| Accept any inode that is no orphan | Wrong for `open`: the attributes could be from after a `chmod` that followed a rename away |

If a newly loaded word has the ID of a word that is already validated, one transaction wrote both, and it was decided before that validation. So the new word has had its value since then.
A rollback also leaves its ID, on words whose values it has not changed, so the rule holds there too. A rename that freezes a file wrote both slots already.
Any other rename between partitions now adds the inode's slot to its write set. A later `chmod` or write gives the slot another ID, and the lookup takes three round trips again.

The second batch also omits its comparisons while the read set is validated, since they could prove nothing new. So it is one request instead of two.

## A wrong guess

The rule alone gained nothing through a mount: a hit took 6.62 batches before and 6.53 after. I had assumed that the mount's lookup needs no times, because the kernel keeps no attributes.
It does load them, and a time is not covered by the slot. The mount now asks for times that are only consistent with the inode's record, which is what a `LOOKUP` followed by
a `GETATTR` gives anyway. `stat` by `poolfs run` and HTTP's `Last-Modified` keep the third round trip.

## A bug of the rule

`MemberRaceTest.FirstReadAndReuseOfItsBlocks` got EIO, "refers to the invalid inode", for a read beside a removal. The name was validated in one partition, then the file was removed,
and then the scan for its inode missed in another partition. If such a scan met another key with the same fingerprint, it added the bucket version like any other word.
Both new words could have the IDs of validated ones, so nothing validated the name again. But a removal does not write the bucket version, so the rule says nothing about an absence:
the key was absent at the scan, and not at the earlier validation.

A miss after such a collision now always requires a validation, as its comment already said. A miss without a collision was right, and sends no more than before.
The test's fingerprints have 2 bits, so collisions are common there.

The batched lookup of `FindMissingBlobs` adds bucket versions in the same way. So the rule now covers only plain loads and matched slots, and no other caller can repeat the mistake.
The race test depends on the hashes of its inode numbers, and passed by chance a few commits later, so a direct test was added.
