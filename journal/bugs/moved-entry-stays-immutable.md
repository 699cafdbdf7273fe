# A frozen entry stays immutable when it is moved out

**Who found it.** A review of the journal.

**How it shows.** After `mv cache/cas/DIGEST work/file`, a write to `work/file` gives EPERM.

**Not changed.** The manual promises that the file refuses changes under every name, and can be renamed. `CacheTreeTest.ImmutableFileAllowsEverythingElse` asserts both. None of these was built:

| option | why not |
|---|---|
| Clear the flag in the rename | Hosts cache content by inode, and would serve the old bytes after a write. |
| EXDEV, on which `mv` copies | A `rename` that works today would fail. |
| Give the blocks to a new inode in the rename | Open descriptors of the old inode still read those blocks, and blocks have no reference count. |
