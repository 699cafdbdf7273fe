# The systemd test waited for a daemon that udevd kept running

`tests/guest/run-systemd`, which CI does not run, failed in `check_reload`: the replaced daemon was still running 240 s after its last bind mount had ended.

The first guess was the `PrivateDevices=` of the gateway unit that had just been added to the test, since it creates a mount namespace. Without it the step failed the same way.
A search of every process's `mountinfo` in the guest found one holder of the old mount: `systemd-udevd`, which has a mount namespace of its own.

That is the documented behaviour. A replacement stays out of other mount namespaces, because their copies may have further restrictions, and the old daemon serves those copies.
The step is older than that rule. It now restarts udevd, and still requires the old daemon to exit. The manual names udevd, since every systemd machine has it.
