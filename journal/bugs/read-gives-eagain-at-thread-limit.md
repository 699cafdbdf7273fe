# A read gave EAGAIN at the daemon's thread limit

**Who found it.** Independent testing of the transports.

**How it showed.** A daemon had reached `RLIMIT_NPROC`, and one file was mapped. A `read` of another file gave EAGAIN.

**Cause.** Such a READ starts two inspections of its caller, and only one thread is reserved for them.

**Fix.** An inspection that can get no thread waits for an idle one, for as long as it would wait for its result. Reserving a second thread would not have covered two readers.

**Cost.** At the limit, inspections run one after another.

**Test.** `access/read_gives_eagain_at_thread_limit`.
