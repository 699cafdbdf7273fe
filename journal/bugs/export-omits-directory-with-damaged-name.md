# One damaged name dropped its whole directory from an export

**Who found it.** Independent testing of the operator's tools.

**How it showed.** With one flipped bit in a name, the stream had none of the directory's 200 intact files. Damage in the root made it empty, and a damaged extended attribute of a directory dropped the subtree.

**Cause.** The export needed a complete snapshot and the attributes of each directory.

**Fix.** If the snapshot fails, `list_intact_entries` takes the intact records of the listing pages and the base entries. It confirms each by a lookup, since a damaged whiteout would otherwise bring a removed base file back. A directory is exported without damaged attributes. Both are reported, with exit status 1.

**Test.** `tests/regressions/operations/export_omits_directory_with_damaged_name.py`.

**Cost.** One lookup for each entry of a damaged directory, in each of up to three walks. A directory whose own name, inode or shard table is damaged is still omitted with its subtree.
