# Backoff after a conflict

## Problem

48 hosts that publish one name all need the same table slot. The total must stay above half of one
host's throughput, and no host may starve. A longer backoff wastes fewer attempts, but favours the host
that has just won, because its window starts small again.

## Measurement

`poolfs_library_bench race --hosts 48 --quick --seconds 2` on 32 virtual CPUs, three rounds in turn.
The window starts at 0.5 µs and doubles up to a cap, which is `max_window` of `kMappedBackoff` in
`src/txn/commit.cc`. The variants differ only in that constant. One host alone made 144, 174 and 191
thousand publishes per second.

| Cap | Thousand publishes/s | Retries per operation | p50, µs | p99, ms | Slowest host's part of an equal share |
|---|---|---|---|---|---|
| No backoff | 81, 83, 82 | 4.9, 4.9, 4.9 | 186, 122, 137 | 6.2, 6.4, 6.5 | 0.52, 0.43, 0.45 |
| 16 µs, which only spins | 71, 67, 67 | 4.2, 4.6, 4.6 | 254, 291, 291 | 6.2, 6.2, 6.2 | 0.52, 0.51, 0.45 |
| 256 µs | 103, 93, 92 | 0.8, 1.5, 1.3 | 25, 51, 38 | 14.5, 8.9, 11.0 | 0.64, 0.79, 0.81 |
| 2 ms (chosen) | 130, 169, 177 | 0.5, 0.4, 0.3 | 13, 7, 7 | 2.0, 1.6, 0.4 | 0.41, 0.51, 0.26 |

## Decision

2 ms. It keeps 90% or more of one host's throughput, and has the best p50 and p99. Its price is
fairness: the slowest host makes 960 to 1,800 publishes per second, against 1,380 to 1,540 with
256 µs. The p99 flatters it, because the long waits fall on fewer than 1% of the publishes, and the
maximum was not recorded. A window exceeds 256 µs only after ten conflicts in a row, so ordinary races
never see the difference.

256 µs was the first choice, and a guess. It fell to 0.48 to 0.72 of one host once a single host became
faster. I also expected a short spin to beat no backoff. It is the worst: it keeps every host on a CPU
and saves almost no attempts.

[commit-protocol.md](commit-protocol.md) has the backoff of remote hosts.
