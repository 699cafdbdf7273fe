# When a lookup may confirm a name without the pool

**Problem.** `fuse_dentry_revalidate` takes every error but ENOMEM and EINTR for the removal of the name, and then detaches the mounts below it. So a lookup of a known directory that cannot read the pool
either confirms the directory and fails the next request with EIO, or gives ENOMEM. Confirming is a wrong answer if no next request comes.
[Two](../bugs/outage-answers-for-removed-directory.md) [fixes](../bugs/outage-rename-answers-for-removed-directory.md) had listed the calls that send none, and had trusted the kernel stack for the rest. These remained:

| Call on a directory that another host had removed | Result | Why no request followed |
|---|---|---|
| `mkdir("link/.")`, `open("link/.", O_PATH)`, `inotify_add_watch("removed/.")` | EEXIST, success, success | The stack shows an inner name, but `.` needs no lookup |
| A rename between a directory and its child, with a symbolic link or a descriptor in one path | EINVAL or ENOTEMPTY | The kernel checks the ancestry itself |
| `mkdir` on a host whose pool was replaced, or at a damaged name | EEXIST | Only an outage's error was checked at all |

**Decision.** A reply confirms a name only if a further request of the same call is certain, whatever the error is. `is_further_request_certain` has the list:

- The name is a component of a path argument of a known call, and a named component follows it.
- The name is the last component, and the call is one that always sends a request for a directory, such as `stat`.
- The name is a rename's source, since the lookup of the target follows.
- The name is a rename's target, the call lacks `RENAME_NOREPLACE`, and the source is another known directory with the same parent. That keeps EIO for an exchange of two siblings.

The kernel stack now only says which of several equal components the lookup is for. A name that is in no path comes from a symbolic link, and is not confirmed.

**The error when nothing is certain.**

| Cause of the failure | Error | Reason |
|---|---|---|
| An outage, or damage | ENOMEM | The host goes on, so its mounts and working directories must survive |
| The daemon is exiting | [ENOTCONN](../bugs/terminated-daemon-gives-enomem.md) | The mounts end with the session |
| The host was fenced and cannot rejoin, or its pool was replaced | EIO | That is the documented error. The kernel drops its entry, so `getcwd` below it fails like every other call there |
| The same, with a mount at or below the directory | ENOMEM | EIO would detach that mount, and lose the files of a tmpfs. No other error avoids that |

**Options.**

| Option | Outcome |
|---|---|
| ENOMEM for every failed lookup of a known directory | A prototype passed the same scripts with 200 lines less. But every outage would look like a lack of memory, no path into a mount below the pool would work, and the fault checker would have to accept more |
| Add the missed cases to the list of exceptions | That had failed twice, and each miss is a wrong answer. A miss in the new list is only another error |
| Trust the stack for a name from a symbolic link | It keeps EIO for a cache that is reached through a link, but the link's target can end with `/.` or contain `..` |

**Cost.** In an outage, a path through a symbolic link and an uncommon call such as `bind` give ENOMEM instead of EIO, and do not reach a mount below the directory. Pinned directories need no lookup, and are not affected.
Without an outage there is no cost.

**Limit, by reading.** The daemon compares names, and resolves no path. So it can still be misled by a symbolic link whose target has the directory's name followed by `.` or `..`, if the call's own path also has that name.

**Tests.** `mount/outage_dot_path_answers_for_removed_directory`, `operations/outage_indirect_nested_rename_answers_for_removed_directory`,
`OutageTest.KnownDirectoryGivesEioOnlyIfAFurtherRequestIsCertain` and `SingleUserFailedLookupTest.HostWithoutItsPoolConfirmsNoDirectory`.
