# A program was started while another host overwrote it

**Who found it.** Independent testing of the mount's fixes.

**How it showed.** Beside another host's `cp` over a program, 31 of 1,281 starts gave ENOEXEC.

**Cause.** An open with `O_TRUNC` truncated the file first, and set the [writer's mark](half-written-program-runs.md) afterwards.

**Fix.** For a file with an execute bit, an open without `O_TRUNC` checks the permission and sets the mark. The truncating open follows.

**Test.** `tests/regressions/mount/truncated_program_is_started.py`. The race lies within one request, where no test has a hook.

**Cost.** One more open for overwriting an executable file.

**Open.** A CREATE that finds a program which another host has just created still truncates it first.

**Superseded.** The truncation is now [a request of its own](append-beside-truncating-open-overwrites-data.md), which sets the mark first.
