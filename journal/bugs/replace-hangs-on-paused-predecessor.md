# `mount --replace` hung on a paused daemon

**Who found it.** Independent testing of the operator's tools.

**How it showed.** Neither `--replace-timeout` nor SIGTERM ended the command.

**Cause.** Its first calls on the old mount had no timeout, and its termination signals were blocked.

**Fix.** A child process sends a request first, and the command waits for that with the timeout, but at least 10 s. A thread would not do: the kernel does not end a request that the daemon has received, so the process could not exit.

**Test.** `tests/regressions/operations/replace_hangs_on_paused_predecessor.py`.

**Limit.** A daemon that is paused in the instant between that answer and the claim still blocks the command until it resumes or is killed.
