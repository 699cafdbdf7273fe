# In an outage, `rename` and other calls still answered for a removed directory

**Who found it.** Independent testing with recorded histories. b65b642 has it too.

**How it showed.** Another host had removed a directory before the outage. `RENAME_NOREPLACE` onto its name gave EEXIST, and `rename(x, x)` succeeded.
`openat2`, `bind`, `connect` and `execve` answered as if it existed, and so did `open(O_PATH)` of `name/.` or of a symbolic link to it.

**Cause.** A failed lookup confirms a known directory and fails the next request. [The earlier fix](outage-answers-for-removed-directory.md) listed
the calls that send none, so each call that it missed got a wrong answer.

**Fix.** The default is now ENOMEM. The directory is confirmed only for a listed call that does send a request, for `umount`, or if a further name follows.
The kernel stack shows the latter. A daemon that cannot read it compares the name with the call's paths.

**Cost.** In an outage, more calls give ENOMEM instead of EIO, such as `getxattr` on a mount point in the pool.

**Failed first.** A plain `rename` of a directory gave ENOMEM too, which the fault tests rejected. Without `RENAME_NOREPLACE` and between two different names it does send a request, so it gives EIO again.
Independent testing then found that the kernel also answers alone if one directory is the other's ancestor. That gave ENOMEM only if the paths showed it.

**Test.** `tests/regressions/load/outage_rename_answers_for_removed_directory.py` and `outage_other_calls_answer_for_removed_directory.py`. Both failed before. `operations/outage_nested_rename_answers_for_removed_directory.py` has the ancestor.

**Rejected.** ENOMEM for every call would break the documented EIO of `stat`, and every path into a mount below the directory.

**Wrong guess.** That a handled signal causes the same wrong answer through EINTR. Only a fatal signal ends the lookup.

The cases that this fix missed are closed by [a list of what is certain](../mount/confirming-names-without-the-pool.md).
