# Cache trees

## Problem

R12 lets a host cache only what is immutable, and no file in the overlay was. So every `read` of a cache object crossed
the network, although ccache and Bazel never change an object after they have renamed it into place. Go writes its
objects in place, and must keep working.

## When a file becomes immutable

[cache-entries.md](cache-entries.md) later restricted this to cache entries.

| option | verdict |
|---|---|
| At its last close | Not built. A close reaches the daemon late, and a killed host sends none. Go also rewrites files. |
| At a rename into a tree | Chosen. It is the tools' own commit point, and already a transaction. |
| Also at a link | Not built. It would freeze the other name, which for a hard-linking cache is the build's output. |

The rename now rewrites the inode's record. That lists the inode's slot, as every write does, so a write in flight
fails its commit and then sees the flag. The host already has the slot from its lookup. 400 remote renames took 410 round trips in a plain
directory, and then 424 in a tree (`RoundTripTest.ImmutabilityAddsNoneToRename`).

`access(W_OK)` does not fail, unlike with `chattr +i`. Its result also decides who may touch the file, and `rm` uses it to decide whether to prompt.

## Adding existing directories

The walk is top down, with one transaction per directory. Two races needed a rule, and each has a patch in `tests/defects`:

- A `mkdir` that has loaded the parent's old index could commit after the parent's listing. So the index changes with `kRestamping`, as a mode does (R6).
- A directory could move from one that the walk has not listed into one that it has. So a directory without an index gets EXDEV
  while its parent has one. Comparing only the two parents would allow that move.

A directory whose link count is 2 is not listed, so repeating the command does not read the directories that hold the objects.

Existing files get neither the flag nor the index. Nothing shows whether they are still written in place, and a million
transactions would make the set-up slow. So whether a *name* is in a tree is decided by its directory. A file's own index
only says which tree it will be counted in.

## Indices

| option | verdict |
|---|---|
| A counter | Not built. A job that creates a tree per build, or any user, would use up 16 bits for good. |
| A table record per tree, and a cursor in global word 6 | Chosen. Removing the root frees the record in the same transaction, and the cursor delays the reuse. |

A root is a directory whose index differs from its parent's, so it needs no flag. That holds only because an index never
changes once it is set, which is why `cache create` inside a tree makes no nested one. Trees do nest if the outer one
comes later, or a root is moved: refusing either would need an atomic view of a whole subtree.

## Wrong guesses

- **"Only opens by programs fail."** The mount opens a file for writing again at the first page fault, if any descriptor is
  writable. A program that wrote a file, renamed it and then mapped it got SIGBUS. `EarlierWriterTest` found it.
- **"Every tool that renames a file is done with it."** `git gc` renames each reflog into place, and the next fetch appends to it: EPERM. The
  tool test in a cache tree therefore turns reflog expiry off. Its other scripts pass unchanged.

## Stores into a file that has become immutable

The kernel cannot refuse a store. Until its write-back has failed, other descriptors that this host opened before the rename
can see it or get EIO. Whoever opens the file's name afterwards never does.
