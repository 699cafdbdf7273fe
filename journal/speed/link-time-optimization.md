# Link-time optimization

## Problem

An operation crosses many translation units (`fs`, `overlay`, `txn`, `pool`), so inlining between
them looked like a free gain. Every test binary links the library, so its cost is paid many times.

## Measurement

GCC 12 at `-O2`, with and without `CMAKE_INTERPROCEDURAL_OPTIMIZATION`, before the library was tuned.
The machine was overloaded (load 100 on 32 cores), so the instruction count is the better figure.

| | without | with |
|---|---|---|
| `poolfs_library_bench capacity --files 5000`, instructions under callgrind, one run | 833 million | 855 million |
| `publish --hosts 1 --quick`, p50 in µs, four alternating runs | 10.4, 9.5, 7.3, 9.3 | 11.5, 10.2, 7.6, 7.5 |
| Relinking that one binary | not timed | 23 s |

## Decision

Off. The guess was wrong: neither figure shows a gain. LTO objects would also tie the installed
static library to one compiler version. To measure again, configure with
`-DCMAKE_INTERPROCEDURAL_OPTIMIZATION=ON`.
