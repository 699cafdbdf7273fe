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

## Retries, round trips and one rename in full

The manual had these details at 3dff1cef, and now has a summary.

### Transactions

An operation is a sequential function that `run_transaction` repeats until an *attempt* is free of conflicts. Every word that it
loads joins its *read set*. Its *write set* has an entry `(address, expected word, new value)` for each word that it stores, sorted by
address. The last entry is the *primary*. One batch commits:

1. Compare the read set, and write new records and data into reserved memory.
2. Store the worker's *status word*, and then the write set in its *descriptor*.
3. CAS each word but the primary to a `PENDING` *write intent*, which keeps its old value.
4. **CAS the primary to its new value, `COMMITTED`. This makes the whole change visible.**
5. CAS the status word to done, each write intent to its new value, and the primary to `CLEAN`.

If a CAS in step 3 or 4 fails, the transaction *rolls back*: the write intents return to their old values, under its ID. Whoever loads
a word that is not `CLEAN` waits a microsecond, and then *helps*: it copies the descriptor and runs steps 3 to 5 itself.
A dead or paused host therefore blocks nobody. The owner learns the outcome from its status word alone.

**R2. Only the write set is checked at the commit.** A host can pause between steps 1 and 4. So for each condition that must still hold at step 4,
the write set has a word that every conflicting change writes too. Writing an unchanged value suffices, since the word gets a new transaction ID.

| what an operation relies on | the word in its write set |
|---|---|
| a key is absent | the version of its home bucket |
| the parent exists, with these permissions | the time word of one of its shards |
| a file's owner, mode or times | its change time word |
| a directory's ancestors | the directory move word, which every rename of a directory writes, in all partitions |
| the path of a publication or of an evicted entry, and the tree's budget | one of the 61 *path guards* of each directory, all of which its rename, `chmod` or new budget writes. They are bucket versions |
| an evicted entry is open on no host | its inode's slot. The remover commits an *eviction mark* there before it reads the hazard slots, and an open clears the mark |
| a file lock is not broken | the slot of the inode's first lock record |

**R3. Copy, validate, then use.** A record or block is copied, and then its *guard*, the word that led to it, is
loaded again. No result, not even ENOENT, is returned before the whole read set has been validated.
That includes the EIO for a wrong checksum, which a copy of reused memory has too.

Operations are lock-free. One that keeps losing publishes a *priority request* for the contended words, and its competitors wait for it, for at most
0.27 s. If it still loses, the request covers every word. No safety property depends on that. A read beside an appender needs no priority: every other change of the
file's blocks writes the version of the inode's home bucket, the *overwrite guard*, so the read validates that instead of the inode's slot.

An attempt that cannot finish returns a `RetryReason`, which never reaches a caller. One loop handles each:

| reason | loop | before the next attempt, it |
|---|---|---|
| a conflict, or a broken connection | `run_transaction()` | backs off, or reconnects |
| an empty reservation | `Allocator::run()` | refills it from the bitmap |
| the host was fenced | `Membership::run_with_worker()` | joins as a new incarnation |
| another step must come first | `Volume::run()` | takes a writing worker, invalidates a directory's shards, or frees truncated blocks |

### Round trips

A remote host runs the same function against its *metadata cache*: the words and records that it saw last. Nothing in it is
trusted. The batch that validates or commits also refreshes it, so a repeated lookup or a write takes one round trip.

| case | what saves a round trip |
|---|---|
| An uncached name | *Dependent reads* follow a bucket to the name, the inode and its times in one batch. That batch loads each word twice, which validates it |
| A new name | The commit checks its absence. A *retag* gives the bucket version a transaction ID that the host knows, and then the server scans both buckets for the name's fingerprint |
| A publish with its content | One batch writes the data, retags the path guards, checks that the name is new, and commits. After a replacement, the worker's next publish looks the name up beside the data instead. A retry does not send the data again |
| A `PUT` that loses a race for its name | If another call has replaced the file unconditionally meanwhile, the `PUT` is linearized just before that call, and commits nothing |
| An immutable file below 1 MiB | The host's *content cache* has it by inode number, which is never reused. Once four reads of a path have found the same inode, the next only validates the cached name, and fetches no blocks |
| A refill of the reservation | A background thread does it in advance |

### One rename, step by step

A host publishes an object with `rename("tmp.1", "obj")`, and `obj` exists.

1. It loads the directory's inode, both names and both inodes, and checks the permissions. Nothing in
   the pool has changed yet.
2. It takes two records from its reservation: a name record for `obj` that refers to the new file, and
   an inode record for the old file with a link count of 0.
3. It builds the write set:

   | word | change |
   |---|---|
   | table slot and listing slot of `obj` | refer to the new name record |
   | table slot and listing slot of `tmp.1`, and the page's header | emptied |
   | table slot of the old file, and its bit in the reclaim bitmap | now an orphan |
   | change time of the new file | now |
   | its shard's version, time and entry count | +1, now, -1 |
   | its removal log | gains the two old name records |
   | its reservation | loses two records, and gains the old inode record |

4. One batch compares the words that it only read, writes the records and the descriptor, places the
   write intents, commits on the table slot with the highest address, and cleans up.
5. A lookup that meets a write intent finishes the transaction first. So it sees `tmp.1` and the old `obj`, or
   only the new `obj`.
6. A racing publisher of `obj` fails at that slot, rolls back, and starts again from step 1.
7. If the host dies before its first write intent, nothing has happened. After that, the next host that meets a
   write intent completes the rename, or rolls it back if a word has changed.
8. About half a second later, a reclaimer frees the old file unless some host has it open.
