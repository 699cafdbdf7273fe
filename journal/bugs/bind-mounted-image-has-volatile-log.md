# A bind-mounted image had its log in the container

Found by independent testing of the operator's tools.

**How it showed.** The server reported `durable`, and 30 of 30 confirmed files were gone once its container was created again.

**Cause.** The log is created beside the path of the image, and only the image was checked for a disk.

**Fix.** A durable server refuses an image that is a mount point, unless its log is one too. The report proposed to compare the devices. That misses a container directory on the same disk, which is discarded all the same.

**Cost.** Such a container must be given the directory.

**Test.** `tests/regressions/disks/bind_mounted_image_has_volatile_log.py`, which fails without the fix.
