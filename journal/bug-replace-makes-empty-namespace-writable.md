# A replacement makes a read-only copy writable in a namespace without a process

Open. Found by independent testing of the fixes for recovery; version 1.1 has it too. A mount namespace had the mount as `ro`, and only a descriptor kept it.
After `mount --replace`, a program that entered it could write.

[The earlier fix](bug-replace-makes-read-only-sandbox-writable.md) finds restricted copies through `/proc/PID/mountinfo`, and this namespace has no process. A fix must enter each
namespace that a descriptor or a bind mount keeps, and read its mounts there. None was attempted.

Test, expected to fail: `tests/regressions/operations/replace_makes_empty_namespace_writable.py`.
