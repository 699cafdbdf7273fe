# A partly truncated image was not noticed

An independent test truncated the image of a running durable backup from 256 to 32 MiB. The pair stayed redundant, and the loss of the primary then made all 80 files give EIO.

The periodic check read only the dirty flag, which is in the first page, and the earlier test had truncated to 0 bytes. The next checkpoint wrote the trailer,
which gave the file its size again, with a hole in place of the data.

| Option | Verdict |
|---|---|
| Compare the file's size | It misses a file that was truncated and extended again, and the simulated disk has no such call |
| Read the trailer too (chosen) | Any truncation removes it, and the recovery already has the function |

A checkpoint repeats the check directly before it writes the trailer, since the flush between the start of its step and that write takes most of the step's time.
A truncation between those two system calls was missed until [the last word was stored through a mapping](truncated-grown-replica-counts-as-current.md#a-truncation-between-the-check-and-the-write).

`tests/regressions/servers/partly_truncated_image_is_not_noticed.py` failed without the fix.
