# Final check of use and of old formats

An independent check followed the shortened manual with the unpacked Debian package. No product bug was found. Speed was not measured.

The seven jobs ran on dd9e2e2e. All formats, the machine replacements, a rolling restart, the outage and the example of `access.md` ran on f080196b.

## Jobs

Machines were network namespaces: three to five servers, two mounts, a gateway and a runner. Both mounts compiled with a toolchain from an image, and stored and verified objects over HTTP, during jobs 2 to 7.

| Job | What ran, twice each | Result |
|---|---|---|
| 1. Set-up | README's example. ccache, and Bazel 9 over HTTP and gRPC, on a replicated pool | Every action hit on the second host |
| 2. Toolchain | `image add`, switching the link, `image remove` | No build failed |
| 3. Clients | sccache 0.11, Go 1.26, Gradle 9.3, Nx 24.2, signed Turborepo | Each hit on the second host |
| 4. TLS and tokens | Read and write tokens, revocation, certificate reload, Bazel over `grpcs://`, `mount --replace`, rotation of the servers' token | As documented. Debian's ccache refuses `https://` |
| 5. Runners | An unprivileged gateway and runner, probes, a read-only address, a tree shared by a group | As documented |
| 6. Machines | 3 to 5 to 3 machines, rolling restarts, a server that lost its files, `machine remove --add` of a lost machine | No request failed. `fsck --data` was clean, and all 48 objects of the last run were intact |
| 7. Diagnosis | `origin`, `prune --created-on` and `--created-by-token`. Once each: a server stalled for 80 of 100 ms, and for 250 of 270 ms | `top` showed the first stall in four members' p99, without a warning, and `server_round_trip_seconds` named the server. The second was named and excluded |

## Formats

Each release wrote 923 paths: sizes up to 18 MiB, sparse and fragmented files, hard and symbolic links, special files, unusual names, a cache tree, a seal, and changed base files. From b65b642 on, they had extended attributes.
The old and the new mount were compared in content, mode, owner, link count, hard-link identity, size, modification time, files' access times, extended attributes, and the errno of opening a sealed file or a cache entry for writing.

| Pool | bc2c8dd | 72d6f97 | b65b642 | 19255a7 |
|---|---|---|---|---|
| Mapped | equal, after `upgrade` | equal | equal | equal |
| Served, in memory and on disk | equal, after `upgrade` | equal | equal | equal |
| Striped over three servers, converted | | equal | equal | equal |
| `--peer` pair, in memory and on disk | | | equal | equal |
| `--machines`, converted | | | equal | equal |
| Export of each of these | | | equal | equal |

Each of the 21 pools was opened twice, before and after `upgrade --activate`, or imported twice. `fsck` passed, and the conversion changed no old file.
After importing an export, two removed base files existed again, as documented. They were removed, and their directory's time was restored, before the comparison.

## Corrections to the manual

| Page | Fault |
|---|---|
| README, `replication.md` | The mount point was never created |
| `access.md` | The example created no tree, and its upload gave 403 with a gateway that ran as root |
| `upgrades.md` | `old/*/pool.[0-9]` matches nothing for a pool with one copy, so the export failed. `tar`'s warnings were unexplained |
| `machines.md` | `remove --add` needs the new server to listen already |
| `slow-farm.md` | One slow machine slows several members, not only the first |
| `build-tools.md`, `gateway.md` | ccache's lack of TLS, and the gateway's address and token, were missing |

## Two failed runs

- The check's script ran `machine remove --add` before the new server listened, ignored the refusal, and destroyed a second machine. That lost both copies of a partition, and reads gave EIO. The corrected script passed twice.
- One format run timed out, because a daemon exited three minutes after its comparison had passed. Other tests on the machine were creating mount namespaces, which keep a copy of a mount. That cause is likely but unproven. Two repeats passed.

## Not run

Installing the package, systemd units, host names in place of addresses, `poolfs run`, id-mapped mounts, Prometheus and Grafana, Buck2, Pants, Nix, DAX devices, an upgrade between two levels,
replacing a machine by editing `--machines`, and the runbook's flooded and full pools. Of old pools: those of `cluster up`, those of crashed hosts, and a comparison of budgets, pins, origins and last uses.
