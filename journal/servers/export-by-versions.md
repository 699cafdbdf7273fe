# `export` proves each name by versions

An entry of the stream claims that a name had some content. Four bugs in a row broke that claim or lost a file, and each fix added a test of times:
[after a move](../bugs/export-gives-name-content-written-after-move.md), [between two replacements](../bugs/export-gives-name-content-written-before-second-replacement.md),
[between two exchanges](../bugs/export-gives-name-content-written-between-exchanges.md) and [rotated logs](../bugs/export-omits-rotated-log.md).
A modification time can be set back, a birth time can lie in the future, and a lookup after the read cannot tell whether the file was away meanwhile.

## The two proofs

A word never holds the same transaction ID twice (R1). The ID of an inode's slot is its content version, and that of a name's slot is its *name version*.

| Proof | Cost | Serves |
|---|---|---|
| The content version that was read equals one from before the name was seen: that of the initial table scan, or of the lookup. A file that was immutable then counts as equal | Nothing for a listed name, since the scan has the slot anyway | Nearly every file, also one that keeps moving |
| The name version is equal before and after the read | Two lookups | A file that changes all the time, such as a log |

A name without a proof gets the file that it has now. An inode of the scan that then lacks a name joins a worklist. Each round lists the directories again, with new ones, and exports the files under their current names.
A later entry may replace a path, and the displaced file joins the worklist. The tests of modification and birth times are deleted.

| Option | Verdict |
|---|---|
| Only a lookup after the read, with an equal content version | Never succeeds for a growing log |
| Only name versions | Two more round trips for every file, and a file that keeps moving has no proof although nobody writes it |
| A read by name in one transaction | Only for files below 1 MiB, so it would be a third mechanism. The numbers below did not call for it |
| Never repeat a path | The stream has been written when the conflict shows. `log.1` to `log.2` and `log` to `log.1` would stay an omission |

Four threads each rewrote a file and exchanged it with another every millisecond, beside 150 exports through a server. Three runs, with both versions at the same time:

| | Exports with exit status 1 | Exports with content that its name never had | Time |
|---|---|---|---|
| Before | 136, 133, 141 | 7, 9, 6 | 9.1 to 9.9 s |
| After | 0 | 0 | 9.2 to 9.6 s |

## What I had wrong

- **"tar and `import` allow a repeated path."** `import` writes the files of a batch in parallel, so the earlier entry could win. It now splits a batch at each repeated path. The `import` of 1.2.0 [now refuses such a stream](../bugs/previous-import-drops-files-of-repeated-paths.md).
- **"A removed name needs no proof."** The old code exported a moved file under a name that nothing had taken, with later content. Giving that up sends such files to the worklist, which therefore must follow them into new directories.
- **"After the first round, every file has been searched for."** A file that had gained a link counted as complete from then on, so that continual links cannot keep it in the worklist.
  A file that a later entry displaced was therefore dropped before any search. With one new link to each rotated log, 94 of 200 names were missing, with exit status 0. Each file now records whether it has been searched for.
- **"A new directory at a path of the stream is a conflict."** After `mv output previous; mkdir output`, 52 of 60 files that were moved into `output` were omitted, with exit status 1, although their own paths were free.
  Such a directory is now merged with the one of the stream. Exporting `previous` again under its new path was rejected, since tar cannot remove the earlier subtree.
  A file of a merged directory replaces no other file, which would have no name left. Directories with different permissions are not merged, since that could expose a file. Both cases remain reported omissions.

## Limits

- A name is a name in a directory, and a directory keeps the path under which a walk saw it first. If two directories are exchanged, each file stays with its directory.
- A renamed link of a file that is also linked continually can be missing, without a report. The pool is then in a state that `link` and `unlink` produce as well, after which neither name has existed throughout and either may be missing.
  The content is in the stream under the other names. Exit status 1 for this case was considered, and would fail every export beside builds that link a compiler into sandboxes.

Tests: `ExportMovedFileTest`, `RecreatedDirectoryTest`, `RotatedFileTest`, and the scripts `regressions/operations/export_*`.

## Every rule of export and import

The manual had these details at 3dff1cef, and now has a summary.

### Export

- Each file is one version, never a mix of two, and its name had that version in that directory. The stream is no snapshot of the pool: a file that is created or removed
  meanwhile may be missing. With exit status 0, it has every file that existed throughout; one that was moved has its old name or a new one.
- A file is omitted if it is damaged, if its data does not fit into `$TMPDIR`, or if it has 1 MiB or more and changes during each of 20 attempts to read it.
  `export` names it, completes the stream, and exits with status 1.
- A file that is both written and moved during the export, as by a log rotation, is exported last, under its new name. If the stream has that path already, the later entry replaces the earlier one, whose file follows under its own new name.
  It is omitted in the same way if it is moved again during each of 50 attempts, or into a new cache tree, or to a path at which the stream has a directory or has a file in place of a parent.
  A move into a directory that has replaced another one also needs a name that the replaced one lacks, and equal owners, modes and attributes of both.
- If several hard links of a file are renamed during each of 50 walks of the directories, one may be missing. `export` names the file, and exits with status 1.
  Of a file that is also written, linked or unlinked during three walks, it checks only the number of names.
- Of a directory, only damaged names or extended attributes are omitted, unless its own name or inode is damaged, and of a cache tree only a damaged budget or label. The exit status is then 1 too.
- Exporting is no use of a regular file, so it does not change their order of eviction. It is a use of a symbolic link.

### Import

- A file gets its name, content and attributes in one atomic step, after its checksum has been verified.
- Files replace those of the same name, and directories are merged, so an interrupted import can be repeated. An equal file needs no space.
- A directory replaces a file. A file replaces a directory only if that holds nothing but base files; otherwise `import` names it, continues, and exits with status 1.
- A truncated or damaged stream gives an error and exit status 1. The files before the damage are imported, but not the pins and directory times.
- Absolute paths, `..`, paths through symbolic links, and archives of other programs are refused. Extract such an archive on a mount with `tar`.
- If the pool is smaller, trees with a budget [evict](../../docs/guide/eviction.md) during the import, even from their protected share, and cache entries that find no room are dropped.
  If the other files do not fit, the import fails with ENOSPC.
- A pinned directory keeps its owner and mode. If it only lacks permissions that the stream has, `import` names it, continues, and exits with status 1. Any other difference ends the import.
- A directory that `prune` removes meanwhile is created again for its next file.
- A cache tree cannot be imported onto a directory that is already part of another tree.

## An attempt at the renamed link

[This patch](../bugs/export-verifies-every-link.patch) deletes both exceptions for a file that is linked continually: the limit of three walks, and the acceptance after a new link.
`export_omits_renamed_link_beside_new_links` still showed its bug in 4 of 4 runs, and in 2 of 2 with only the first deleted. By reading, the file is complete once the stream has as many names as its lowest link count, and a sandbox's name counts like any other.
Only an identity that a link keeps across a rename could tell them apart, and a name's record has none. It was not kept.
