# Evicting only below a cutoff

## Problem

A host evicted the oldest sixth of a sample, whatever its age. So each bias of the sample became a loss of new entries, and independent testing found three:

| Bias | Victims in the newer half |
|---|---|
| A walk fills its sample from the directories that it finds first: [a flat directory beside those of sccache](../bugs/fresh-entries-are-evicted-before-old-ones.md) | 125 to 245 of 360 |
| A subdirectory among many files is found late, and [its pages then draw new keys](../bugs/eviction-sample-misses-old-subdirectories.md) | 291 to 400 of 400 |
| A sample was [restricted to a full partition](../bugs/full-partition-evicts-new-entries.md) | 42 to 52 of the newest 300, at an age of 20 ms |

The random keys of the walk had already repaired a fourth bias. Repairing three more would have left the next one a loss too.

## Options

Only the last was built. The costs of the others are calculated.

| Option | Outcome |
|---|---|
| Keep the known directories across walks, and weight them by their counts | Each host would hold every directory of every tree, and a new host would still start biased |
| Sample inode slots | An inode has no name, so it can be neither classified nor removed |
| Only uniform samples of the name records | About 1 kB for each candidate of a tree that dominates the table, against 300 bytes for a walk, and 1 MB for a tree with a thousandth of it. The victims would also be in [all partitions](../partitions/partition-eviction.md) |
| A threshold from the recent eviction ages | It inherits the bias of the evictions |
| **The walk proposes, and a cutoff from a uniform sample decides** | A bias costs reads instead of entries |

## The mechanism

The *cutoff* is the first quartile of the last uses of at least 384 uniformly sampled entries. It is above the median with a probability below 10⁻²².
A host uses the walk's candidates up to the cutoff. If they are under an eighth of the walk's, it takes a uniform sample, and evicts from both. In a tree without a bias, that happens eight times in a turnover.
The next report of the host stores the cutoff in the tree's usage record, so it takes no commit of its own.

A uniform sample reads equal ranges of buckets in all partitions. A tree is walked instead if that is cheaper, with reservoir sampling. The costs meet near 40 MB, for 90,000 files among 100 million.

The same sample answers two other questions. If a walk's old candidates are all open or gone, only a uniform sample shows whether anything can be evicted, and which entries come next.
An operation that lacks space in one partition takes newer entries only if neither sample has an old one that frees space there.

A tree with 12 entries beside 150,000 other files needs a whole walk whenever its entries have passed the cutoff. 100 `PUT`s into it on a full pool took 33 s, against 10 s before the cutoff.
Such a sample is complete, so its median is exact. It is the cutoff if the tree has more than 100 files for each entry, which halves those walks.

## Wrong guesses

- The plan said that an old cutoff is only too cautious. That is false once a user removes the newest entries: the rest may then all be below it. So the record also has the file count of the sample's time, and the cutoff is void once the tree has lost a fifth of that.
- The plan had 128 entries for each cutoff. But the sample also supplies the victims, and 32 are too few for its cost.
- The first model test had 2,000 entries, and passed without the cutoff. A walk of two partitions then covers nearly all of them. With 10,000 entries, it fails for 6 of 8 seeds.
- Candidates that a host keeps for later rounds expired after 2 s. They are still old later, so the timer is gone.

## Test

`LruEvictionTest` compares the evictor with exact LRU, on random mixtures of four layouts, a full partition, uses and temporary files. The defect patch `eviction-trusts-the-walk` removes the cutoff.
It replaces the patch that removed the walk's random keys: those now only save uniform samples.
