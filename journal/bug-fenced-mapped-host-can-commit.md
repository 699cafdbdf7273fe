# A fenced mapped host that resumes can commit (open)

**Who found it.** A review of the documents, which admit it. A script then confirmed it.

**How it showed.** The host finishes the store that it was paused in, into blocks that have a new owner. Their checksums then give EIO.

**Cause.** A mapped host stores into the pool directly.

**Fix.** None is possible in software. Any check precedes the store, and the host can pause between the two. Only a fabric that revokes the mapping could stop it, as the memory server does for a remote host. Never reusing the host's space would be safe, and is what happens without `poolfs fence`. That command refuses a host that still sends heartbeats or exists on this machine.

**Test.** Expected to fail: `tests/regressions/core/fenced_mapped_host_overwrites_data.py`.
