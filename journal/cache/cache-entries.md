# Cache entries

## Problem

Up to 72d6f97, `prune` took every file for an independent object, and a rename into a cache tree froze every file.

- `prune` removed the unread sources of an archive that Bazel 9 had extracted. A `glob` found one source, and the build succeeded with 7 kB of output instead of 5 MB.
- uv, npm, cargo, Ninja and git write to files that they have renamed, and got EPERM.
- `ln -f` is a link and a rename, so it froze a file outside the tree. Any user could do that to another's writable file.

All three assume a property that only some files have. `classify_cache_entry` now decides it, for eviction and for freezing.

## What is an entry

| option | verdict |
|---|---|
| Evict whole directories | Not built. Nothing marks where a unit begins, and its removal is not atomic. |
| Whatever was renamed into place | Not built. Git renames its objects, refs and packs, and Go's entries are written in place. |
| A list of directories to leave | Not built. An unknown tool would lose data, instead of space. |
| Any digest below a two-digit directory | Not built. That is also Git, Git LFS, and npm's index, which is appended to. |
| Uploads, exact layouts, and declared directories | Chosen. |
| Thaw a file when it is opened for writing | Unsound. Hosts cache content by inode, and an expired host still reads its copy. |

Go's entries, and the temporary files of killed publishers, are evicted but never frozen. Otherwise a `GOCACHE` that rsync has copied,
by renames, could not be written.

A rename freezes only a file with one link that belongs to the caller. Without the second condition, a user could still move another's open log from a
shared directory into the tree and back.

## What a rename knows

A layout depends on the names of two directories, but a rename has only the inode of one, and no inode leads to its name.

| option | verdict |
|---|---|
| The file's name alone | Not built. 64 digits are also a blob of a container image. |
| A layout state for each directory, derived from its parent's at `mkdir` | Not built. Renaming the parent to `objects` would leave it stale. |
| The directory's own name in its record | Chosen. `mkdir` and `rename` already write that record. No layout needs more than 7 bytes, and a new one needs no migration. |

So the decision needs the name record and three inode records, and no path. A rename already has all but that of the directory's parent,
which the lookup of the path or the previous rename has cached. 400 remote renames take 410 round trips in a plain directory and 424 in a tree, both as before.
`prune` passes the names that it has walked, so it also evicts from directories that are older than the field.

An upload stores the number of its directory. A flag would follow a hard link into a checkout, where the file is no longer independent.

Neither field needs a feature bit. An older program keeps both, and a name that it leaves stale only decides whether a file with a digest name is frozen.

## Names outside the tree

A frozen entry that is linked or moved out stays frozen. EXDEV would make `mv` copy it, but would fail `ln`, `cp -l` and
`rename`, which work in any other directory. Writing through such a link would corrupt the cache on any file system.

Files that 72d6f97 froze stay frozen, and are evicted only if they are entries. The changelog has a command that replaces them by copies.

## Eviction during a build

The tests of build caches first evicted only between builds. Now two further builds run while a random sixteenth of the entries is evicted again and again.
ccache, sccache, Gradle, `poolfs go-cache`, and Bazel with `--remote_download_all` give the right outputs.

A `GOCACHE` directory passed its one run by luck. Go gives the compiler the path of a hit, so a `prune` from `-toolexec` ends the build with "could not import".
Nothing tells a file system that a closed file is still needed, and a minimum age would only move the limit, and turn a flood into ENOSPC. So the manual states that condition.

Gradle failed twice in nine runs with a `NullPointerException`, which I took for an effect of eviction. Its stack was in `listFileSystems`, which reads the mount table.

## Wrong guesses

- **"The length of a name tells ccache from Git."** It does for ccache 4.7, with 31 base32hex digits. ccache 4.14 writes `xx/` and 38 hexadecimal digits, exactly as
  Git does. The parent's name and the mode tell them apart. Both are needed: a push stages objects in another directory, and an archive can lose their mode.
- **"Empty directories are harmless to remove."** Git does not recognize a repository without `refs`. `prune` also removed the root of a cache tree below its directory, and with it the tree.
- **"A rebuild after a random eviction shows a split archive."** With the old `prune`, Bazel 9 still built the right output after half of all files were gone. The test therefore also
  compares the extracted archive that each earlier output base links to.
