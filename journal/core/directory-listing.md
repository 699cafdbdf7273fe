# Directories and listings

## Problem

48 hosts change one directory at once, and a listing must be a snapshot that delays none of them.

## Options for the snapshot

| option | verdict |
|---|---|
| scan, and retry if the directory changed | never ends in a hot directory; kept as the first attempt for small ones, since it loads no ring |
| births in the records, deaths in retire rings (chosen) | 2 more words per removal |
| no death versions: load the ring heads between the two collects of the lanes | saves one word, but widens the collect from 48 words to 2,048 and more, so it starves sooner |

Only the first two were built. `listing-progress.md` and `listing-snapshots.md` have what was added later.

## Lanes on conflict

The starting design gives each host a lane on first use. ccache spreads its files over thousands of
directories, and 48 lanes with a listing page each would cost 15 KiB per directory and 48 cache misses per
`stat`. A host now shares an existing lane, and adds its own when an attempt has met a conflict.

## Listing pages

| option | verdict |
|---|---|
| position = the lane's version, append only | no search, but a long-lived entry keeps a whole page and its ancestors |
| a cursor that probes old pages | empty pages need a second transaction to be freed |
| a tree with used and full masks (chosen) | dense, freed in the same transaction, and `fsck` can check it exactly |

## No epoch for `utimens`

The starting design overrides the lanes' times with an epoch. The transaction that clears the restamping
flag lists every lane's time word anyway, so it stores 0 there.

## Wrong guess

Every ENOSPC released all retire rings. A listing restarts when a ring drops an entry, so on a full pool,
which is when a pruner lists, a long listing never ended: 300,000 entries over TCP took 0.5 s alone, and
restarted 137 times beside a reclamation every 50 ms. Rings are now released early only when records are
short.
