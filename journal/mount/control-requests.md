# Control requests and read-only mounts

## Problem

The kernel checks no mount flag for an ioctl, and does not tell the daemon which mount a request came
through. So pinning, the conditional unlink and reclamation worked through a read-only bind mount. Any
user could also reclaim, and could pin a directory that root could then never remove.

## Options

Only the last was built.

| option | why not |
|---|---|
| Check the mount in `poolfs pin` and `prune` | They did. Another program need not. |
| Find the caller's mount in `/proc` | The daemon knows the thread, but not the descriptor. |
| Send each request as `fsetxattr` | The kernel checks the mount, but holds the directory's lock meanwhile. A reclamation would block every lookup in the cache's root, and removals in one directory could not overlap. |
| **`fsetxattr` registers a random token, and the ioctl carries it** | Chosen. The lock is held for no pool access. |

A token holds for one directory and one user. The daemon keeps 1,024, and a program whose token was
displaced registers another, so nothing has to be cleaned up at a close.

Reclaiming needs permission to create files in the directory. Limiting it to root would break
`prune --min-free` for ordinary users, and a user who can write can already cause reclamation by filling
the pool, and restart listings by wrapping a retire ring.
