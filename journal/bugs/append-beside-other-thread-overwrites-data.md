# An append overwrote data when its buffer or descriptor changed

**Who found it.** Independent testing with recorded histories.

**How it showed.** Beside `stat`, a `write` with `O_APPEND` overwrote another host's records if a thread called `dup2` on its descriptor, or changed its buffer.

**Cause.** The daemon compares a request with its thread's call, to recognize an earlier asynchronous write. It took any difference for proof of one.

**Fix.** If the call appends, a difference proves nothing. A process without an AIO context or io_uring has no earlier write. Otherwise only the
call's return without the reply proves one. If it has not returned after 2 s, a request with `O_APPEND` is appended, and another one counts as unknown.

**Rejected.** Deleting the comparison, which would append a positioned AIO write again whenever its thread's next call is an append.

**Test.** `tests/regressions/load/append_beside_other_thread_overwrites_data.py`.

**Cost.** Such an append waits for 2 s in a process that also uses AIO or io_uring.
