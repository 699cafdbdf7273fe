# A directory that a sealed link leaves through `..` can be replaced

**Who found it.** Independent testing of [an earlier fix](bug-seal-of-symlink-leaves-path-replaceable.md).

**How it shows.** With `cc -> bin/../libexec/cc` and `mkfs --seal cc --seal libexec`, a link can replace `bin`. The sealed `cc` then reaches another file.

**Cause.** `mkfs` pins only the ancestors of the link and of its target.

**Undone.** Pinning each directory that `..` leaves closed it, but [made an export of version 1.1 fail to import](bug-import-fails-at-directory-pinned-by-sealed-link.md).

**Open.** A fix needs that pin, and an import that can restore another owner or mode of such a directory. That was not built. `poolfs pin` of the directory prevents its replacement.

**Test.** `regressions/operations/seal_of_symlink_leaves_traversed_directory_writable`, expected to fail.
