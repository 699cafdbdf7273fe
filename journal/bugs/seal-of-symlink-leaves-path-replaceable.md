# Three seals of a symbolic link left its path replaceable

**Who found it.** Independent testing of backups. Version 1.1 had them too.

| how it showed | cause | fix |
|---|---|---|
| With `cc -> gcc -> gcc-12`, `gcc` could be replaced | Only the final target was checked | Each link on the way must be sealed |
| `--seal BASE/lib` left the link `lib` writable | A source path was followed to its target | It seals the link too |
| The target's directory could be renamed | The target was sealed only through another hard link | Its ancestors are pinned |

**Cost.** `mkfs` refuses the first case, and names the missing `--seal`. Existing images stay as they are.

**Tests.** In `regressions/operations`: `seal_of_symlink_chain_leaves_middle_link_writable`, `seal_by_source_path_leaves_symlink_writable` and `seal_of_symlink_leaves_parent_of_linked_target_unpinned`.

Later testing found [a fourth](seal-of-symlink-leaves-traversed-directory-writable.md). Its fix replaces the pins of the third.
