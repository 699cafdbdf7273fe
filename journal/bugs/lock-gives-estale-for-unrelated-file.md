# A lock gave ESTALE because of another file

**Who found it.** A recorded history of 938,096 calls on a mapped pool had three such errors.

**How it showed.** `flock` or `fcntl` of an intact file failed with ESTALE: one call in 1,300 to 4,800 on a full pool, and 3 in 175,000 on an empty one.

**Cause.** A lock refreshes every file that is open for reading. One of them was closed after that list was made, and another host freed it. The first load of its attributes ignored the error, but the two later ones in the refresh did not. A full pool frees a file sooner.

**Fix.** After any failure, the daemon loads the file's attributes again. If that fails too, the file is freed or damaged, and only its own requests fail.

**Rejected.** Ignoring every ESTALE. A refresh also gives that error if it cannot reach the kernel's inode, and the lock must then fail, since its holder would see an old size.

**Also found, by reading.** The first load ignored an outage too, so the lock could be granted with outdated pages. An outage now fails the lock. No test forces that.

**Test.** `mount/lock_gives_estale_for_unrelated_file` races for 10 s. Without the fix it failed within 2 s, after 12,581 locks.
