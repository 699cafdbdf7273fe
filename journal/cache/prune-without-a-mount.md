# `prune` without a mount

A farm of gateways has no mount, and `prune` worked only through ioctls on one.

A second pruner on the library would have repeated the hard parts: the rescans after moved directories, and the verification of `--created-*`. Those depend on only twelve requests to a directory,
most of which the daemon passes straight to the library. They are now the interface `DirectoryHandle`, with one implementation on a descriptor and one on a `FileSystem`.
The pruner's logic is unchanged, so every option works in both ways. `origin` uses the same handles.

A pruner that joins is a host, which had three consequences:

- It must leave after SIGTERM, or its record stays until another host recovers it. The signal requests a stop, and each request of a handle then fails.
- It may be the only host, so a single run frees the removed files before it leaves.
- A host whose pool was replaced fails every call with EIO, which `--watch` takes for an outage. The handle reports ENOTCONN for it, as a dead mount does.
