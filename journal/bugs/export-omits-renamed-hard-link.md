# `export` had two names of one hard link, and none of another

**Who found it.** Independent testing of backups. Version 1.1 has it too.

**How it showed.** Two links of a file kept being renamed, each within its own subtree. The stream had the content and the right number of names, but both were in one subtree. The exit status was 0.

**Cause.** `find_missing_inodes()` compared only counts, so a link that was seen twice hid one that was missed.

**Fix.** `LinkVerifier` accepts the names of a file with several links if its change time is still that from before the first walk, or if lookups find as many names as it has links at one change time.
Otherwise the walk is repeated. After 50 walks, the file is reported with exit status 1, unless every lookup has found all links but one.

**Cost.** Two reads of attributes for each file with several links. Three walks beside continual links or writes of such a file, and up to 50 beside continual renames.

**Limits.** A rename cannot be told from `link` and `unlink`, which builds do all the time. So a file that is also linked, unlinked or written during three walks is accepted by its count of names, as before.
The same holds for a rename between cache trees. By reading, a link that is renamed after the walks can still be missing if another file takes its name, or if another link is removed.

**Rejected.** Requiring the exact names of every file: an export beside builds that link a compiler into sandboxes would fail.

**Tests.** `RenamedLinkTest`, and `regressions/operations/export_omits_renamed_hard_link`.
