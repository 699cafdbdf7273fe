# A fenced host of version 1.1 rejoined an upgraded pool

**Who found it.** Independent testing of the operator's tools.

**How it showed.** A paused remote host of 1.1.0 was fenced, and a mapped host of this version joined beside the old server. The old host resumed, rejoined and wrote.

**Cause.** 1.1.0 reads the feature bits only when it attaches. [The earlier fix](previous-release-joins-beside-current-one.md) relied on the new protocol, which a mapped host does not use.

**Fix.** A server now locks a further byte of the file. A mapped host refuses to set the feature bits while the server lock is held without that byte. Afterwards, no older server starts.

Setting bit 0 of new incarnations, which 1.1.0 checks at each join, was rejected: it works only while a new host is mounted.

**Test.** `FormatVersion2Test.FirstHostRefusesToJoinBesideAnOlderServer`. The original script needs both binaries, so CI does not run it.

**Cost.** None. The lock does not show a server on another machine of a shared DAX device, or one that starts during the first join.
