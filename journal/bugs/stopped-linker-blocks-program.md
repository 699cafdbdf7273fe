# A stopped host kept a program from starting after its linker had finished

**Who found it.** Independent testing of the mount's fixes. Version 1.1 did not have it.

**How it showed.** mold maps its output, closes the descriptor, stores the content, unmaps the file and renames it. If its host was paused just after that, other hosts got ETXTBSY from `execve`
for the 10 s that the test tried, and by reading for a whole lease. The same followed a write with mode 0644, `close` and `chmod +x`.

**Cause.** [Only a FLUSH flagged the writer's mark as closed](stopped-writer-blocks-program.md), and the RELEASE is asynchronous. A page fault clears the flag, and no FLUSH follows `munmap`.
A `chmod` that overtook the RELEASE set a new mark without the flag, since a FLUSH without a mark was not recorded.

**Fix.** Each writable handle records whether its latest event was a change, a FLUSH, or a fault after a FLUSH.

| Request | Flags the mark if | Why the content is in the pool |
|---|---|---|
| RENAME, LINK | Only faults have followed the latest FLUSH | Both save the file's stores first, also where `munmap` does not wait for them |
| SETATTR that sets the mark | Nothing has followed the latest FLUSH, and the handle has had no fault | A store into a cached page sends no request. The first version ignored that, and independent testing started a truncated script |
| RELEASE | It has no flag yet | The mark is about to be removed. A rename looks for marks only while the host has a mapping, and the RELEASE ends that first |

As before, a flag matters only after 1.5 s without a heartbeat, and the next change or fault clears it.

| Rejected by reading | Why |
|---|---|
| Keeping the flag at a fault | A host that is paused in the middle of a link would let the partial program start, and its later write-back would change the running program |
| Setting the flag at each write-back | The same between two WRITEs. The daemon cannot tell the write-back of `munmap` from any other |
| A rename that waits for the RELEASE | The rename of a file that is still mapped would wait for a timeout |

**Cost.** One more commit in each of the three cases, which was not measured.

**What remains.** If no rename or link of the file follows `munmap`, a host that stops before the RELEASE still blocks the program until its lease ends or another host rewrites it:
`tests/regressions/core/paused_host_blocks_unmapped_program.py` is an expected failure. If a program is renamed or linked while its writer has closed a descriptor but still stores into its mapping,
and that host then stops before the next fault, the program starts after 1.5 s. Its later stores [are refused](resumed-store-changes-running-program.md).

**A `chmod +x` after the rename** still left the program blocked (`mount/paused_linker_blocks_program_after_rename_and_chmod`). The rename found no mark to flag, and the `chmod` could not know that the stores were saved.
Now a rename or link is a fourth kind of event, recorded even without a mark, and the `chmod` flags its new mark if no change or fault has followed. That became safe only when the write-back began to check for a running program.

**Test.** `tests/regressions/mount/paused_linker_blocks_only_unfinished_program.py` delays the RELEASE. Its three finished programs give ETXTBSY without the fix, and its six unfinished ones must give it.
No test forces the order that the flag at the RELEASE is for. The original script passed for 60 s each with a mapping, mold and `chmod`, on a memory server and on a mapped pool.
