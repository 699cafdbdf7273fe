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

## What has been tested

The manual had these details at 3dff1cef, and now has a summary.

poolfs has never run on CXL hardware. It has run on a DAX device that QEMU guests share.

| Tested | Not tested |
|---|---|
| `mkfs`, mounts and a build cache workload on an emulated `/dev/dax0.0`, on Linux 6.1 and 6.12 | A real device, and `upgrade` on any device |
| The modprobe rule on two soft-reserved ranges, which Linux 6.12 also gives to `kmem` | The rule on a region of the CXL driver, and the remedies above |
| Mapping a file at a 1 GiB alignment | Coherence and atomicity between hosts on a real fabric |
| The write-back instructions on DRAM, for results and cost | That written-back lines survive a host's power loss |
| `check-fabric` between processes, and against simulated defects of each kind | Device latency and bandwidth, poisoned memory, and link failures |
