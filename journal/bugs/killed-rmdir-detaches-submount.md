# A killed `rmdir` unmounted the file systems below its directory

**Who found it.** Independent testing of removals under faults.

**How it showed.** A process was killed while its `rmdir` of a non-empty directory waited for a paused server. The directory stayed, but a tmpfs below it was gone.

**Cause.** If an RMDIR or RENAME ends with EINTR, the kernel drops the entry, and detaches the mounts there. The daemon had confirmed the directory for the killed caller's lookup, so the call went on to its RMDIR.

**Failed first.** Answering such a request with EIO changed nothing: the kernel gives EINTR itself, for a killed caller's request that the daemon has not read yet.

**Fix.** A lookup of a known directory that ends with EINTR gives ENOMEM, which ends the call. The EIO stays, for a kill during the RMDIR or RENAME itself; no test forces that.

**Still open.** A kill between the last lookup and the daemon's read of the request still detaches the mounts. Independent testing reached that within 4 kills of a process that repeats `rmdir`.
The daemon gets no request then, so no fix was found. `mount/kill_after_lookup_detaches_submount` is the expected failure.

**Cost.** None.

**Test.** `mount/killed_rmdir_detaches_submount`.
