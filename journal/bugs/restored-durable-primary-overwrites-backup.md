# A restored or damaged durable primary overwrote its intact backup

## The problem

An independent test copied the directory of a running durable primary with `cp -a`, wrote 100 files, stopped both servers, and restored the copy in place.
The restored replica became the primary and copied its content over the backup. 100 of 120 confirmed files were gone, and `fsck` passed.
Restoring only the log had the same effect. So had one flipped bit in the last group of a killed primary's log, which erased a confirmed rename in 3 of 3 runs.

Rule 14 let the last primary resume because both files of one log have every confirmed change. That held for mapped files: a copy of a running one has its dirty flag set, and is refused.
A copy of a running durable replica is a valid state after a power loss, and the start file cannot tell, since a restore in place keeps its birth time.

## Options

| Option | Verdict |
|---|---|
| Count every recovered log as a restore | Each power loss would need an operator |
| Write a commit mark after each group | A second flush for each group. It covers the flipped bit, and no restore |
| Replace the start file at each checkpoint | It misses every copy since the latest checkpoint, and adds synchronizations of the directory |
| Compare the replicas' batch histories (chosen) | Both files are prefixes of one log, so the longer one has all that the other has. It needs one field in the status, and nothing on the path of a request |
| Replace the start file at a clean stop (also chosen) | It detects the restore without the partner's help, so it also covers a sole replica, and a restore of both |

The position only decides between two files of one term and one log, after the checksum state. A backup that is ahead after an ordinary power loss now serves, which equals a failover.
Both replicas must reach the same decision, so the position is used only if both report one, and pairs in memory keep their rule.
`promote` ranks by the position too. Otherwise `--force`, which the warning recommends, would have selected the restored primary.

## What remains

If the server with the only current copy is killed and then restored, no file has the later position. Running mounts notice the loss, as they do for a rollback of whole devices.

No rule on the files' content can detect that. Let a copy be taken at time T. In one history, all machines lose power at T. In another, the servers confirm more changes, are killed, and the copy is written back in place.
The next start finds the same bytes, inodes and birth times in both, and arbiters keep nothing across a reboot. It must serve in the first history without an operator, so it serves in the second.

Only the files' timestamps differ, and not even those after a rollback of the devices. A rule on them would depend on the clock, and would stop a healthy pool after a `touch`, like the
[first fix](restored-replicas-serve-without-notice.md) for clean stops. A real fix needs a witness that is not restored with the replicas.

## Tests

`restored_durable_primary_overwrites_backup.py` lost 10 of 10 files without the fix, and `damaged_last_group_overwrites_backup.py` lost its rename. Both are in `tests/regressions/servers`.
