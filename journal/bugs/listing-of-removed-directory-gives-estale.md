# `opendir` gave ESTALE beside the removal of its directory

**Who found it.** Independent testing of the [private mount](../mount/private-mount.md).

**How it showed.** The pool is remote, and its daemon is not root. One process lists a path, while another replaces that directory. Up to a third of the listings gave ESTALE, and none in 1.2.0.

**Cause.** Such a daemon opens the proxy lock's descriptor by a path, before it answers the OPENDIR. A directory that was removed since the caller's lookup has no path.
The daemon answered ESTALE, so that the kernel would repeat the call. But the kernel repeats it only once, and the repetition can lose the same race.

## Options

| Option | Outcome |
|---|---|
| Succeed without a descriptor, as 1.2.0 did | A host that is cut off grants the `flock`. 1.2.0 does so in `cut_off_daemon_grants_flock_of_removed_directory` |
| Answer ENOENT | Wrong after a `rename` onto the directory, since the name has always existed. The removed inode does not show which call removed it |
| Look the node up in the hidden directory, as for files | That moves the directory's only entry, so `..` would lead to the hidden directory |
| Look the node up in its former parent | Chosen |

**Fix.** The daemon looks up the node's own name in the parent that the mirror has recorded. The reply has the removed node, so `d_splice_alias` renames the kernel's entry within that parent, and `..` stays.
The daemon then looks the name up again and answers ENOENT, so the kernel drops the entry, and `getcwd` gives ENOENT. The handler returns the node only once, only in that parent, and only if its link count is 0.
All of this runs only where the open would have given ESTALE.

Outcomes of the listings in 3 s, on Linux 7.3 with a load of 130 on 32 cores:

| Replacement | ESTALE before | ESTALE after |
|---|---|---|
| `rmdir` and `mkdir`, same host | 520 of 1,580 | 0 of 1,421 |
| `rmdir` and `mkdir`, another host | 351 of 3,440 | 0 of 4,320 |
| `rename`, same host | 56 of 2,231 | 0 of 1,686 |
| `rename`, another host | 270 of 1,911 | 0 of 2,001 |

**Cost, by reading.** Between the two lookups, `getcwd` in the removed directory gives the node's name. Its links in `/proc` keep that name, with "(deleted)", as `access/removed_directory_has_internal_name_in_proc` shows.
If the parent has lost its path too, the reply is still ESTALE, which the program sees if its repetition loses as well.

## The same method for a moved directory

`unprivileged_remote_daemon_fails_listing_of_moved_directory` was thought to have the same cause. It still failed with the fix, after 520 moves: its directory exists, and the path leads to another node of it.

An experiment also used the two lookups after that error (EPERM), up to 16 times, and let the handler return any node that the mirror does not prefer. The script then passed 3 of 3 runs of 40 s.
It was not adopted, for two reasons that come from reading. The second lookup drops the entry of a directory that exists, which detaches any mount below it.
And a concurrent repair can attach that node again just before, so that its programs would lose their path without the mirror's knowledge.
Both are worse than an ESTALE. A safe version must exclude repairs of the node, and refuse a node with a mount below it. The script is an expected failure.

**Tests.** In `tests/regressions/access`, `unprivileged_daemon_fails_listing_of_recreated_directory` and `cut_off_daemon_grants_flock_of_removed_directory` gave ESTALE without the fix.

## An attempt to keep the name

[This patch](removed-directory-keeps-its-name.patch) looks the node up under its former name, and `removed_directory_has_internal_name_in_proc` passes. But a new directory can have that name, and the kernel has one entry for each name.
In two runs of `unprivileged_daemon_fails_listing_of_recreated_directory`, 3% to 55% of the listings gave ESTALE again, depending on the replacement. It was not kept.
Falling back to the node's name would need a check that the former name is free, and by reading, a `mkdir` just after that check would lose its entry and the mounts below it.
