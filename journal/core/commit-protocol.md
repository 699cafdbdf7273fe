# Commit protocol

## Problem

A rename changes 15 to 20 words in different cache lines. It must be atomic, and a host that stops at
any instruction must block nobody.

## Reading

We read the abstracts and introductions that we could get of DaxFS (arXiv 2604.01620), Harris, Fraser and
Pratt's multi-word CAS (DISC 2002) and Guerraoui, Kogan, Marathe and Zablotchi's "Efficient Multi-word
Compare and Swap". We did not get the other papers that the starting design names, and cite none of them.

The Spin model of the starting design passed before any code was written: 17.5 million states for 2
workers with 2 transactions each, 116 million for 3 workers with one, and all 5 seeded defects detected.

## Options

| option | CASes for k words | why not |
|---|---|---|
| one CAS per step, as in DaxFS | k | a rename is three visible steps |
| Harris, Fraser and Pratt | at least 2k + 1 | the commit point is a descriptor, and marks need a double-compare CAS to exclude ABA |
| Guerraoui and others | k + 1 | words keep pointing at descriptors, so freeing descriptors needs epochs, which a paused host stops |
| stamps in 16-byte words, and a primary word (chosen) | 2k + 1 | |

Only the last was built. An uncontended CAS costs 7.6 ns here and a dependent cache miss 390 ns, so the
87 CASes of a publish cost less than two misses.

## Decisions

- **Sequential bodies over a read set.** Hand-written batches per operation would reach the round-trip
  targets too, but would be a second copy of the logic. Instead a remote host runs the ordinary body
  against hints, and every batch ends with a comparison of the read set. Round trips fell out of that:
  miss 1, stat 1, write 1, create 2. A body can see a mixture of states, so every error, even EIO, is
  validated before it is returned. That also lets "this cannot happen" checks double as damage detection.
- **A failed comparison skips later stores, but not later loads.** With "stop at the first failure", a
  commit with three stale hints needed three round trips to learn of them.
- **A host record takes a random stamp.** The starting design says that words change only through
  transactions, but a host needs a record before it has a descriptor. One CAS with 48 random bits is as
  unique as the incarnation beside it.
- **A guard that is marked forces a rescan.** The first draft resolved all words of a bucket after loading
  it. A resolved guard is then newer than the slots, which breaks R5. Found while writing the scan.

## Wrong guesses

- **Remote backoff.** The first version made two immediate retries and then slept before every attempt.
  Hints go stale during a sleep, so after the second conflict every attempt failed and slept longer. With
  48 remote hosts on one name the slowest publish took 20.8 s, and a reader of a file written every 200 µs
  made no progress for 4 s. A remote host now makes four attempts per sleep.
- **Punching a hole in three transactions** (head, whole blocks, tail) looked harmless. The simulator
  showed half a punch to a reader in 1 seed of 3,000, and ENOSPC left it partly applied.

## Left open

The protocol is lock-free, not wait-free. A remote reader needs an inode's slot to stay unchanged for one
round trip. A server operation that loads a word and copies the record that it refers to would close
that window, but the server would then know about records.
