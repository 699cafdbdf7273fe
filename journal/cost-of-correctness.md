# What the corrections cost the main job

`poolfs bench --duration 3s` on 8 mounts of an 8 GiB pool, without pins, on an otherwise idle 32-core AMD EPYC virtual
machine with Linux 6.18. Operations per second without evictions: the range of three alternating rounds. Each row includes those above it.

| Change | Commit | Mapped, io_uring | Mapped, `/dev/fuse` | TCP, io_uring |
|---|---|---|---|---|
| Version 1.0 | bc2c8dd | 40,700–43,900 | 17,400–19,300 | 4,950–5,200 |
| Serial numbers in format 2 | 313ea99 | 41,000–43,300 | 19,100–19,500 | 5,250–5,430 |
| Pool time | 35fec3d | 40,500–43,900 | 16,900–19,400 | 5,260–5,550 |
| Pool identity | 3862891 | 41,200–43,200 | 18,400–19,100 | 4,880–5,080 |
| Access and last-use times | cdac63d | 40,400–42,200 | 18,500–19,200 | 5,120–5,320 |
| Reserved blocks, times in a lookup | 4234727 | 41,400–42,400 | 17,300–18,900 | 5,350–5,370 |
| Mappings, cached size, node IDs, signals, lock release | 1284a6a | 40,800–41,300 | 17,400–19,000 | 5,050–5,350 |

The last row is never below the range of the first. Its median is 2% lower over io_uring, which is within the spread.
A hit, a miss and a publish take as many round trips as before: 7, 3 and 14.

One correction has a real cost. With `--allow-other`, the kernel now checks permissions:

| `--allow-other` | Mapped, io_uring | Mapped, `/dev/fuse` | TCP, io_uring |
|---|---|---|---|
| bc2c8dd | 41,900–46,500 | 17,900–19,400 | 4,710–5,190 |
| 1284a6a | 27,900–31,700 | 12,100–13,200 | 3,200–3,620 |

That is a third, for one GETATTR in each check. [The alternatives](fuse-permissions.md) were not safe.
