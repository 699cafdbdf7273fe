# Failed starts of a server made the pool unmountable

Found by independent testing of the operator's tools. A member's server was started 130 times with a `--metrics-listen` port that was in use, as a service manager would.
After the next good start, every mount failed with "member 1 is an older copy".

Each start stored a run in the history before it failed, and so displaced the run that member 0's high-water mark named.

The cause and the fix are those of [the flapping machine](flapping-machine-makes-pool-unmountable.md): a run gets its word only when it admits a client.

Test: `tests/regressions/servers/failed_server_starts_make_pool_unmountable.py`.
