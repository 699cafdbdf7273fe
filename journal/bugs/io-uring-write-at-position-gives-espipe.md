# An io_uring transfer at the file position gives ESPIPE (open)

**Who found it.** A reading of the journal and the documents.

**How it shows.** The second transfer at the offset -1 fails. Without the error, it would repeat or overwrite the first.

**Cause.** In Linux 6.12.124, `fuse_direct_IO` advances a local copy of `ki_pos`, and `kiocb_done` then stores the old value in `f_pos`. No reply has a position.

**Attempt.** An open with `O_DIRECT` got no `FOPEN_DIRECT_IO`, so that the generic code advances the position. The script passed. But
`fcntl(F_SETFL)` clears `O_DIRECT` without a request, and `pread` then returned bytes that another host had overwritten (run). It was not kept.

**Ruled out.** An `lseek` on a copy of the descriptor before the reply is undone by `kiocb_done`, and one after it races with the next call. A position
in the daemon would miss a rewind, since `fuse_file_llseek` sends no request for `SEEK_SET`.

**Test.** `tests/regressions/mount/io_uring_write_at_position_gives_espipe.py`, an expected failure.
