# An exiting daemon could abort another mount

**Who found it.** CI, in one run.

**How it showed.** A test's mount suddenly gave ENOTCONN, while other tests mounted and unmounted.

**Cause.** The watchdog starts at the first invalidation, and opens the `abort` file by its device number. After an unmount, that number may belong to any other FUSE mount. The test confirms this mechanism. That it caused the failure in CI is an inference.

**Fix.** After opening the file, the daemon checks that its own connection still exists. The kernel ends that before it frees the number.

**Test.** `WatchdogTest.LateStartAbortsNoMountWithTheSameDeviceNumber`.
