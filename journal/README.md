# Journal

Each file records one decision or one bug: the problem, every option with its numbers, and the wrong guesses. A file describes the code of its time. [The manual](../README.md#documentation) describes today's,
and [Old terms and paths](structure/terms.md) translates earlier names.

## Ten decisions to read first

| Decision | Question |
|---|---|
| [Commit protocol](core/commit-protocol.md) | How does one CAS commit many words, so that any host can finish or undo the change? |
| [Reclamation and recovery](core/reclamation-and-recovery.md) | When can space be reused, if a host may be dead or only paused? |
| [Directories and listings](core/directory-listing.md) | How do many hosts change one directory while others list it? |
| [Replication](servers/replication.md) | How do two copies fail over without a wrong answer? |
| [Committing to several partitions](partitions/partition-commit.md) | How does one CAS still decide when the words are on several servers? |
| [Distributed directories](partitions/distributed-directories.md) | How does one hot directory use all servers? |
| [Durable pools](servers/durable-pools.md) | What reaches the disk before a change is confirmed? |
| [Automatic eviction](cache/automatic-eviction.md) | How do hosts keep a budget without coordination? |
| [The kernel's limits](mount/kernel-limits.md) | Which wrong answers can no FUSE daemon prevent? |
| [Roofline and missed targets](speed/roofline-and-missed-targets.md) | Where does the time go, and which targets were missed? |

## Directories

| Directory | Subject |
|---|---|
| [core](core) | Transactions, the table, space, hosts, time and the format |
| [mount](mount) | FUSE, the kernel's caches, mappings and `poolfs run` |
| [cache](cache) | Cache trees, eviction, HTTP, gRPC, tokens and images |
| [servers](servers) | Memory servers, replication, disks, machines, growth and upgrades |
| [partitions](partitions) | Metadata on many servers |
| [speed](speed) | Methods, profiles, and what each change gained or cost |
| [testing](testing) | Simulators, fault tests, CI, reviews of changed tests and the final checks |
| [structure](structure) | Reviews of the source tree |
| [bugs](bugs) | One file for each bug, named after its symptom |
| [leads](leads/leads.md) | Rare cases, and what is untested or unexplained |

A `.patch` file holds a design that lost, beside the file that measures it.
