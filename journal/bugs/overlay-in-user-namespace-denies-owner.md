# An overlay in a user namespace denied the owner

**Who found it.** Independent testing of permissions and guards.

**How it showed.** EACCES for a job's own private file.

**Cause.** overlayfs sends the mounter's user with the job's thread, whose capabilities the daemon read.

**Fix.** If the request's user differs from the thread's, the kernel's own check decides a read, an execution or a listing of the request's node. It never decides a change.

**Test.** `tests/regressions/access/overlay_in_user_namespace_denies_owner.py`.
