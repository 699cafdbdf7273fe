# Keeping a pool from becoming system RAM

`dax_match_type()` in the kernel's `drivers/dax/bus.c` gives a CXL or soft-reserved region to `kmem`, which makes it system RAM. A host that boots
would overwrite the pool before any poolfs program runs, so a check in `mount` is too late. Only the last option was tried.

| option | defect |
|---|---|
| `blacklist kmem` in the package | Takes the RAM from machines that use CXL as RAM and merely install the package. `device_dax` still needs `new_id` |
| A udev rule or unit that rebinds the device | The memory may be online, and written, by then |
| `softdep kmem pre: device_dax`, with a hook on `device_dax` | A concurrent `modprobe` finds `device_dax` loaded, and loads `kmem` before the hook has written `new_id` |
| **An `install` hook on `kmem` that writes `new_id` for the configured pools** | Needs `kmem` as a module outside the initramfs, and stable device numbers |

`new_id` accepts the name of a device that does not exist yet, and the driver that was loaded first is tried first.

No CXL emulation was needed to test it. `memmap=128M%1024M-1+0xefffffff` makes a soft-reserved range, which has the same default driver.
Of two such ranges in `tests/guest/run-systemd`, the configured one went to `device_dax`, and the other to `kmem`.
