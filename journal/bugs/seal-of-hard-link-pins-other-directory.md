# The seal of a hard link pinned the wrong directory

**Who found it.** Independent testing of recent fixes. No release had it.

**How it showed.** With `--seal BASE/z/tool` and an earlier hard link `a/tool`, `z` could be renamed, and the sealed path replaced.

**Cause.** [The fix for symbolic links](seal-of-symbolic-link-protects-nothing.md) resolved a source path to an inode, and sealed that inode's first name.

**Fix.** `mkfs` seals the resolved path. This has no cost.

**Test.** `regressions/operations/seal_of_hard_link_pins_other_directory`.
