# A change of times returns a later link count

**Who found it.** A review of the simulator's model, which accepted a link count of 0 from any `set_attributes` beside any removal.

**How it showed.** Without that exception, 6 of about 37,000 seeds had no linearization. Host A sets a file's times, B's `stat` returns the new times with one link, C unlinks the file, and A's call returns the new times with no link. The pool's state is right. Only the attributes in A's result are from two instants, which breaks P2.

**Cause.** The commit does not include the inode's slot, and the last `unlink` does not include the change time, so nothing orders the two. `set_inode_attributes` loads the slot after its commit, and cannot tell whether the removal came before or after.

**Fix.** The last removal updates the change time too, as Linux does, so it conflicts with the touch. `load_after_commit` and the model's exception are deleted.
Adding the slot to the touch's write set was rejected: each hit would change the content version, and so drop the other hosts' cached pages.

**Cost.** A removal writes one more word, and the replacement of a popular file conflicts with its hits.

**Test.** `RaceTest.UtimensAndLastUnlink`. The injected defect of the conditional unlink must now undo this fix too.
