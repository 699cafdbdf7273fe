# The append of an unknown caller landed in another host's hole

**Who found it.** Independent testing, by a random comparison with tmpfs.

**How it showed.** Another host extended a file, and left a hole at the size that this kernel cached. An `RWF_APPEND` write of a process that the daemon cannot inspect then succeeded, with its record in the hole. The other host's write to that range destroyed it.

**Cause.** An ambiguous write counted as positioned if it would only fill a hole, since it replaces nothing. That says nothing about the call.

**Fix.** That exception is deleted. The write gets EAGAIN like any other ambiguous one, and its repetition succeeds.

**Tests.** `tests/regressions/load/other_pid_namespace_append_lands_in_hole.py` and `access/append_of_untraceable_process_lands_in_hole.py`.

**Cost.** Such a process's positioned write at exactly the outdated size now [gives EAGAIN](write-of-untraceable-process-gives-eagain.md) once in a hole too, as when several hosts fill ranges of one file that none has extended first.
