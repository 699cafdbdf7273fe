# What the fixes after version 1.3.0 cost the main job

Each commit and f48d4732 ran alternately, three times each, on an otherwise idle machine with 32 cores of an AMD EPYC:

```sh
bench/compare --rounds 1 --only '^(saturated\.poolfs-(http|partitioned-http|replicated-http)|mapped\.poolfs-dev|loopback\.poolfs-replicated-dev)$'
```

`saturated` is a tree at its budget on a full pool, with 16 clients for each of 8 hosts. The cells have the range of the three runs, in thousands of operations/s, and the publish p99 in ms.

## 97a7a92d: the cutoff, the transient space and the listeners' checks

| Case | f48d4732 | 97a7a92d |
|---|---|---|
| Mapped, mount | 18.4 to 19.0; 1.5 to 1.6 | 16.8 to 19.4; 1.5 to 1.7 |
| Two copies, mount | 2.4 to 3.0; 12 to 13 | 2.5 to 3.1; 9 to 13 |
| Saturated, mapped | 176 to 194; 6.8 to 7.6 | 180 to 192; 6.6 to 6.9 |
| Saturated, partitions | 60.5 to 64.1; 24 to 29 | 58.0 to 59.7; 34 to 37 |
| Saturated, two copies | 23.6 to 24.8; 94 to 111 | 19.9 to 21.1; 141 to 153 |

Only the last two rows differ by more than their ranges. The listeners' checks are also in the third row, where they do not show. [The transient space](../cache/transient-space.md) has the cause of the loss.

## c0fa6bd8: all large changes, and smaller reservations

The virtual CPUs waited 20 to 179 s for their host in each run of about a minute, against under 3 s above. So these figures are lower and vary more.

| Case | f48d4732 | c0fa6bd8 |
|---|---|---|
| Mapped, mount | 12.8 to 16.7; 1.9 to 2.4 | 14.2 to 15.4; 1.9 to 2.3 |
| Two copies, mount | 1.7 to 2.5; 11 to 18 | 2.3 to 2.6; 10 to 13 |
| Saturated, mapped | 156 to 165; 7.5 to 8.9 | 160 to 163; 7.7 to 8.0 |
| Saturated, partitions | 47.4 to 55.6; 35 to 38 | 40.1 to 49.3; 31 to 47 |
| Saturated, two copies | 15.3 to 20.4; 130 to 145 | 12.5 to 17.7; 153 to 191 |
| `builds` at 11,000 requests/s, two copies: a build's p50 in ms | 199 to 254 | 195 to 306 |

The rates overlap, so these runs do not show whether the smaller reservations have recovered the 17%. The publish p99 with two copies is still higher in every run.
The case `deleting`, which fails at any eviction, had no wrong answer in its nine runs.
