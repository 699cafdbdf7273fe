# A fenced mapped host that resumes can commit

**Who found it.** A review of the documents, which admit it. A script then confirmed it.

**How it showed.** The host finishes the store that it was paused in, into blocks that have a new owner. Their checksums then give EIO.

**Cause.** A mapped host stores into the pool directly.

**First conclusion.** No fix seemed possible in software. Any check precedes the store, and the host can pause between the two. Only a fabric that revokes the mapping could stop it, as the memory server does for a remote host.

**Fix.** The store is harmless while nobody reuses the host's space. So `fence` [only expires such a host](../core/fence-only-on-proof.md), unless it has proof or `--powered-off`.

**Test.** `tests/regressions/core/fenced_mapped_host_overwrites_data.py`.
