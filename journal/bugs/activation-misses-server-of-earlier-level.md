# `--activate` succeeded beside a server of the earlier level

Found by independent testing of upgrades.

**How it showed.** The command succeeded for the file of a running single server, and for a pair whose `poolfs arbiter` had the earlier level.

**Cause.** It checked servers only for a URL, and knew no arbiter.

**Fix.** For a file, the command holds the server lock, and otherwise names the URL. A replica without `--machines` polls each of its arbiters twice a second, and reports the lowest level of those connections. The handshake already has that level, so the arbiter's messages are unchanged.

**Cost.** A stopped spare arbiter now blocks an activation.

**Test.** `tests/regressions/upgrade/activation_misses_server_of_earlier_level.py`, which fails without the fix.
