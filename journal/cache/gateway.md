# A listener without a mount

**Problem.** The HTTP listener ran only inside the mount daemon, which needs `/dev/fuse`. So it could
not run in an ordinary container. No URL showed an outage to a load balancer, since a listener with a
token answered 401 in both states. SIGTERM cut off every transfer.

**Decisions.**

| Question | Options | Choice |
|---|---|---|
| The command | `mount` without a mount point, or a command of its own | `poolfs gateway`. Most options of `mount` would have no meaning. Both share the listener options and `open_listeners()` |
| Creating a tree | An option of the gateway, or `cache create --pool` | The second. With the first, every restart of every gateway would set the budget again |
| `/readyz` | The connection state, which never waits, or a read of the pool | A read of the root inode. The connection state does not show a replaced pool or a mapped one. The read waits for `--reconnect-timeout` at the start of an outage, which a probe's own timeout takes as a failure too |
| Admission of probes | The queue of reads, none, or a queue of their own | One slot of their own. Behind a full queue of reads, overload would remove gateways from the balancer. Without a queue, clients without a token could send 2,048 threads into the library |
| The end of a shutdown | No connection is open, or no request is in progress | No request. An idle keep-alive connection would delay the exit by 120 s |

The default `--shutdown-timeout` of 25 s is below the 30 s that Kubernetes waits before SIGKILL.

**Checked.** `tests/http/gateway_test.cc`. A memory server, `cache create --pool` and a gateway were also run as the user `nobody`, with Nx 24.2.1 as the client.
`systemd-analyze verify` has parsed the unit, but no test has started it.
