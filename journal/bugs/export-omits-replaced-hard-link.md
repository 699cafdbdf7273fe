# `export` omitted a hard link that was replaced meanwhile

**Who found it.** Independent testing of [an earlier fix](export-omits-renamed-hard-link.md). No release had it.

**How it showed.** Files had two links, as after `cp -al`, and one name of each was replaced with `rename` during an export, as by `rsync`. The stream lacked 5 to 27 of 3,000 such names, and the exit status was 0.

**Cause.** `LinkVerifier` dropped a name that referred to another inode as if it had been removed. The new inode was not among the required ones, so no further walk found it.

**Fix.** Only a name that no longer exists is dropped. The export looks the others up again, and reads the file that has replaced the listed one. That adds no operation to the verification.

**Tests.** `RenamedLinkTest.KeepsNameThatIsReplacedAfterWalk`, and `regressions/operations/export_omits_replaced_hard_link`.
