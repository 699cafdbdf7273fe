# A peer without the token ended a mount

Found by independent testing of access control. A mock listened on the server's port during a restart, and answered "pool overwritten". Every later call failed with EIO.

That refusal is final, and had no proof. It now has one, over the ClientHello and so over its nonce. Without a valid proof it counts as an outage, like every other refusal.

Cost: that refusal is 32 bytes longer in protocol version 4.

Tests: `tests/regressions/access/refusal_without_token_ends_mount.py`.
