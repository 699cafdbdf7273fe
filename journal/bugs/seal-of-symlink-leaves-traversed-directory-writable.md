# A directory that a sealed link leaves through `..` could be replaced

**Who found it.** Independent testing of [an earlier fix](seal-of-symlink-leaves-path-replaceable.md).

**How it shows.** With `cc -> bin/../libexec/cc` and `mkfs --seal cc --seal libexec`, a link can replace `bin`. The sealed `cc` then reaches another file.

**Cause.** `mkfs` pins only the ancestors of the link and of its target.

**Undone.** Pinning each directory that `..` leaves closed it, but [made an export of version 1.1 fail to import](import-fails-at-directory-pinned-by-sealed-link.md).

**Wrong guess.** I took the pin for necessary, and so an import that can change a pinned directory's mode. But a pin forbids more than the link needs: `chmod` and `chown` cannot redirect it.

**Fix.** A third flag of the image, *traversed*, forbids only rename and removal. `mkfs` sets it on each unpinned directory that the link's resolution enters, and on their ancestors.
It also replaces the pins above a target that is sealed only through another hard link, which could end an import in the same way.
A program that ignores the flag would rename the directory, so an image that has it sets feature bit 2048. Other pools do not get the bit, and existing images stay as they are.
Where the stream of an import has a file at such a path, `import` names it and continues, as for a pinned directory.

**Tests.** `regressions/operations/import_fails_at_directory_above_target_of_sealed_link` and `regressions/operations/seal_of_symlink_leaves_traversed_directory_writable`.
