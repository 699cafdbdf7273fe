# The documented conversion loses hard links to sealed files

**How it showed.** A test followed "Converting a striped pool" in `docs/operations/upgrades.md` with base images that the frozen pools do not have. Each case failed in 3 of 3 runs:

| Base image | Result |
|---|---|
| `src/tools/cc` is a hard link to `usr/bin/gcc`, with `--seal usr` | The new pool lacks `src/tools/cc`. Every command exits with 0, after which the page says to delete the old files |
| `--seal opt/gcc`, and `opt` is not root's | The import stops with `./opt: it is pinned in this pool, with another owner or mode` |
| A seal with subdirectories | Sealed directories get the time of the extraction as their modification time |

The recovery of a lost base directory in `docs/operations/export.md` had the same commands.

**Causes.** All three are in the procedure.

- An export without `--include-sealed` omits every base path of a sealed inode, since it assumes a target with the same base image. The new base directory has only the seals.
- `tar` creates an ancestor that is not listed as root's, with the umask. `mkfs` then pins it.
- The stream does not have a directory's content directly after the directory, so `tar` sets the time before it creates the files.

`striped_conversion_test.cc` missed them, since each frozen pool has one flat seal at the top level, and no link to it.

**Options.**

| Option | Result |
|---|---|
| Import with `--include-sealed`, list the ancestors, and give `tar` `--delay-directory-restore` | Chosen. `import` already keeps an equal sealed file, and copies it to the names that the pool lacks. It also names each sealed file that differs, so the import verifies the extraction. The sealed data is read once more |
| Let every export contain the links outside the seals | Not built. The link's content would be in every backup, although a target with the original base image has it |
| Extract the whole export as the base image | Not built. It keeps the hard link, but every cache entry would be a base file, whose removal frees no space |
| A command that writes the old base image into the new pool | Not built. It would keep the hard link and need no list of seals, but it is a second way to create a pool, for one conversion |

**What remains.** The link becomes a writable copy, and the pages say so. If a seal is a single file with another link, the stream may have the other name first.
`tar` then fails with `Cannot hard link`, and succeeds once that name is listed too. Both were run by hand, and the page has the remedy.

**Test.** `operations/documented_restore_keeps_links_and_nested_seals` takes the commands from both pages, and runs them on a striped pool that version 1.2.0 has written.
It failed when the import's `--include-sealed` or the ancestor was removed from either page, and when `--delay-directory-restore` was removed from the conversion.
