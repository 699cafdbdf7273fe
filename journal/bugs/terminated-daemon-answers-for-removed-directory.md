# Calls answered for a removed directory while their daemon exited

**Who found it.** A recorded history, in which `unlink` of an absent name gave EISDIR just after its daemon got SIGTERM. Version 1.1 had it too.

**How it showed.** Another host had removed a directory, and calls on its name waited for a stopped server. At SIGTERM, `mkdir` gave EEXIST and `unlink` EISDIR, in 48 of 48 calls.

**Cause.** The exit ends each wait with EINTR. A failed lookup then confirms a known directory, and only an outage's error was [replaced by ENOMEM](outage-answers-for-removed-directory.md) for calls that send no further request.
EINTR was assumed to mean that the caller is being killed.

**Fix.** A lookup of a known directory that ends with EINTR gives ENOMEM, [whatever its call is](killed-rmdir-detaches-submount.md).

**Cost.** None.

**Test.** `mount/terminated_daemon_answers_for_removed_directory`.
