# A rename made an unrelated name give EINTR

**Who found it.** Independent testing of the mount. It was a regression of [keeping the mounts below a renamed directory](local-rename-detaches-submount.md).

**How it showed.** A host moves `staging/next`, which has a mount below it, to `live/app`. Another host removes `staging/app`.
On the first host, `stat` and `mkdir` of that name gave EINTR.

**Cause.** Before Linux 6.14, a queued revalidation can arrive with the old parent and the new name. The daemon recorded that name on every kernel, and took
each revalidation of it for one of the renamed entry.

**Fix.** It records the name only before Linux 6.14 (FUSE 7.42). Such a request keeps the size that it had with the old name, so another size excludes it.
If both names have one length, the name is recorded only if the kernel has no directory under it.

**Cost.** In that last case, an old kernel's queued revalidation can detach the mounts.

**Test.** `tests/regressions/mount/rename_gives_eintr_for_unrelated_name.py`.

**What remains,** by reading. Before Linux 6.14, with names of one length, an unrelated file that another host removes still gives EINTR for about 2 s.
The two requests are identical, and ENOENT for the other one would discard a tmpfs.

**Superseded.** Such a rename [now gives EBUSY](../mount/submounts-keep-their-names.md). This fix is deleted, and the remaining case is gone with it.
