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
