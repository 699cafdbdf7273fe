# The versions of a server's files

## The problem

Independent testing of upgrades killed a durable server, and started a build of level 0 in its place. That build knew no log, refused the file with a false cause, and advised `fsck --accept`, which dropped 50 of 50 confirmed objects.
The log had changed the format of a file without a level. The sums file, the start file and `POOL.machines` had no version at all: a later format would have been overwritten, or ignored as corrupt.

## Options

| Option | Verdict |
|---|---|
| Add a version field to each file | Version 1.3.0 would take the sums for a restore and the table for corrupt, so the fix itself would break the rollback |
| Write no log at level 0 | A server that reports `durable` would not be. The build of level 0 was never released, and version 1.2.0 refuses such a pool |
| A feature bit in the superblock | The log is replayed before the superblock is checked, and a machine without a replica has none |
| **A later format begins with the line `poolfs level N`** | No present file changes, and one function checks all four. No birth time, pool ID or empty file begins so, and a checksum does with a probability of 2⁻⁶⁴ or less |

Opening a pool file checks its side files before any replay, so `fsck --accept` refuses too. The message advises only an upgrade.
The refusal of a file whose log is missing now says that the log may have confirmed changes, and offers `--accept` last.

Level 2 changes none of these formats. A [commit mark](commit-marks.md) is an ordinary group without entries, which version 1.3.0 replays.

## Tests

`upgrade/file_of_later_level_is_overwritten.py` fails for version 1.3.0.
`upgrade/rollback_of_killed_durable_server_loses_changes.py` now runs against that version, which knows the log, so it no longer shows the original pair of builds. It guards this release's log instead: it fails if the header's version is raised to 2.
Both scripts that need the previous release run in the `upgrade` stage, beside a rolling upgrade in memory and one on disks.
