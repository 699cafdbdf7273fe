# The kernel opens every descriptor of `poolfs run`

## Problem

`poolfs run` served `open` with a handle in the daemon and a placeholder in the kernel, and opened the file on the mount only before
a call that it did not serve. Ten bugs came from that: the late open could fail, block or find another file, in a call such as `fork`
that can report none of it. The kernel also never saw the `open` and `close` that refresh and save mappings.

## Options

| Option | Outcome |
|---|---|
| Identify the file by its node ID, and keep the handle after a transient error | Not built. It fixes four of the bugs. `fork` and `exec` in an outage still have no descriptor to pass on |
| Let the late open work without the pool | Not built. It still needs a running daemon and a free descriptor, and `/proc/self/fd` stays wrong |
| Open on the mount at once, and serve reads | Not built. The offset is then in the kernel, so a read costs two more system calls, and a second handle must follow each `dup` and `close` |
| **Serve only ENOENT** | Chosen. Most opens of a compiler are misses, and a miss leaves no state |

That deleted the table of descriptors, the reopening protocol with its names and aliases in the mount, the patch of stdio's function
tables, and two quotas. No served call has a result that must be kept, so a process may now also abandon one.

## Cost

The open of an existing file takes one lookup more than on the mount, and its reads use FUSE.
