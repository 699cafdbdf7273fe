# An append after link overwrote data

**Who found it.** Independent testing of the mount.

**How it showed.** `RWF_APPEND` replaced another host's record, with sequential calls.

**Cause.** The daemon took a LINK reply for discarded, but `create_new_entry` applies it with the version 0. So the append's offset was no possible size, and it ran as a positioned write.

**Fix.** LINK is handled as SETATTR is. A CREATE that finds a file which is open here returns ESTALE, so that the kernel looks it up; in the repetition, its size is recorded.

**Test.** `tests/regressions/mount/append_after_link_overwrites_data.py`.
