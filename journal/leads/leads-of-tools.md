# The leads about the operator's tools

Each lead is classed by its worst effect: a loss, a wrong answer, or a call that fails or waits. "Run" means that a script or test showed it.

| Lead | Class | Outcome |
|---|---|---|
| A tree's size lacks the last writes of a host after `fence` | Wrong answer | Run, and [fixed](../bugs/fence-leaves-tree-size-too-low.md) |
| `export` omits a moved file silently if its birth time lies in the future | Loss | [Fixed](../servers/export-by-versions.md): the export compares no time. The future birth time itself was not run |
| `export` writes a group of hard links twice after EIO | Wrong answer | Fixed: a retry repeats only the step that failed, and `import` applies repeated paths in order. The EIO itself was not run |
| `export` misses a link that is renamed after the walks, if the file is also written | Loss of a name | Run, and fixed: `ExportMovedFileTest.KeepsRenamedHardLinkOfWrittenFile` |
| `export` misses a renamed link of a file that is linked continually | Loss of a name, and of no content | Stays. [The pool cannot tell it](../servers/export-by-versions.md#limits) from a new link and a removed one |
| `import` pins the sealed directories of an `--include-sealed` export | Fails | Run, and fixed: the stream lacks those pins. `operations/import_pins_formerly_sealed_directory` |
| `import` ends at the directories that `mkfs` pins above a sealed link's target | Fails | Run, and [fixed](../bugs/seal-of-symlink-leaves-traversed-directory-writable.md) |
| A user's `prune --created-*` misses another user's moving entry | Wrong answer | [Fixed](../cache/prune-by-tree-index.md) for the root of a tree. It stays for a subdirectory and for a file with links in two trees, where no record tells the location |
| `prune --max-size` and `--max-age` miss an entry that moves during their scan | Wrong answer | Run, and [fixed](../cache/prune-by-tree-index.md) for a directory that moves, except another user's in a user's run. A file that is renamed meanwhile equals one that is published meanwhile, which no scan counts |
| Beside ccache, a third of the runs of `prune --created-by` exit with 1 | Fails | Not repeated. The reasoning about moves, which probably caused it, no longer applies to a whole tree |
| Two paths fit two cache layouts | Fails: an entry stays, or a digest is not checked | Neither evicts other data. The unchecked digest was run, and [no fix exists](../bugs/bazel-root-named-cas-refuses-results.md). A third such path did, `ac/ac…` of a content-addressed store, and [is no entry now](../bugs/eviction-splits-extracted-archive.md) |
| `upgrade --base-checksums` may checksum a primary's damaged page | Loss | A primary now uses no page that fails its sum. `servers/base_checksums_cover_damage_of_primary` passes |
| Each reboot of a diskless host leaks a host record | Fails | Now so for every mapped host that loses power, [by design](../core/fence-only-on-proof.md) |
| A mapped host cannot recover a crashed remote host's record | Waits | Stays, since only the server can stop the stores in flight (R10) |
| The first join misses a server of version 1.1 on another machine with the same device | Wrong answer | [The pool does not show that server](leads-of-servers.md#an-older-server-on-another-machine) |
| The pool time can step back | Wrong answer | No fix exists. A pool that was left at time T and is found at T − d [cannot tell which clock was wrong](../core/pool-time.md#stepping-back), so it either steps back or keeps a false future for good. It steps back only by more than a day, and logs that |
