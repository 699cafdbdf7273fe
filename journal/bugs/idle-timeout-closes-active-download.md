# The idle timeout closed a download with traffic

The timeout counted from a connection's last event. A TCP socket becomes writable only once a third of its send buffer is free, which is over 1 MB. A client that read 400 kB a second was cut off by a timeout of 2 s.

| Option | Verdict |
|---|---|
| `TCP_NOTSENT_LOWAT` | More wake-ups for every large download |
| Sample the acknowledged bytes in each tick | A system call each second for each download |
| Ask `TCP_INFO` once the timeout has passed | Chosen |

The connection stays if it has both sent data and received an acknowledgment within the timeout. Data alone could be retransmissions to a dead client, and acknowledgments alone could answer probes of a closed window.

gRPC is unchanged: each message of 256 KiB must pass within the timeout, since the library's flow control hides the progress of one call.
The test is `tests/regressions/cache/idle_timeout_closes_active_download.py`.
