# A paused host loses a pool whose machines were all replaced

Open. It is what [the fix for two replacements](bug-paused-host-misses-two-replacements.md) left, and a script confirmed it. All three machines of a ring were replaced under
new names while a mount's daemon was stopped. Its calls then gave EIO.

A host learns new addresses only from a server that it knows, and none of those is left. A fix needs a directory outside the pool's servers. Nothing is lost.

Test, expected to fail: `tests/regressions/servers/paused_host_misses_all_replacements.py`.
