# `link` gave ENOENT for a name that always existed

**Who found it.** Independent testing of build work through mounts.

**How it showed.** Two hosts kept publishing one entry by `rename`, and a third linked it into a build directory. 277 calls gave ENOENT in 12 s.

**Cause.** The file lost its name between the LOOKUP and the LINK, which names only the inode. tmpfs has that race too, but here it lasts several round trips.

**Fix.** After that error, the daemon looks the thread's source name up again, and links the file that has it now. It first checks that the thread's system call has that name as its source, since `linkat` of a descriptor must fail for a removed file.
The reply has a node that the daemon does not know, so the kernel looks the new name up at its next use. That keeps the reply out of the protocol for cached sizes.

**Rejected.** ESTALE makes the kernel repeat the call only once, and half of the attempts lose the race.

**What remains.** Independent testing still got ENOENT in 13 of 380 calls beside local readers (177 of 444 before), in 346 of 495 with `--allow-other`, and in 311 of 713 through a symbolic link.
In the first two cases, the kernel probably refuses by itself, after a GETATTR has given it the link count 0. A caller that the daemon may not trace is not covered either. `use/link_beside_local_readers_gives_enoent` is an expected failure.

**Test.** `tests/regressions/use/link_of_republished_entry_gives_enoent.py`: 0 errors in 552 calls.
