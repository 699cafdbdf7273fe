# One compiled driver, and ordered modules in `fs/`

**Problem.** `Volume::run()` and its three nested retry loops were templates, instantiated at about 100 call sites. All ten directories of `src/fs/` included each other, so
`scripts/check-layers` treated them as one module. Partitions change exactly this driver.

**Decision.** `Volume::run_operation()` takes a `FunctionRef` and is compiled once. A template of 15 lines stores the body's value. An attempt's outputs are one `CommitEffects`,
which the driver owns, so five copies after each attempt are gone. The driver reaches the layers above it through the interface `VolumeServices`, which `JoinedVolume` implements.

| | 19255a7 | After |
|---|--:|--:|
| Machine code of `poolfs`, bytes | 8,997,378 | 7,580,198 |
| Modules of `fs/` that `check-layers` orders | 1 | 15 |

[The cost of these changes](../speed/cost-of-version-1.3.md) has the timings.

**What made the cycles.** Six files had two jobs each, at different heights:

| File | Lower job | Higher job |
|---|---|---|
| `budget.cc`, `tree_usage.cc` | Counting a file's blocks in `store_inode()` | Recounting a tree |
| `open_file.cc` | The hazard slot | Releasing locks and spare blocks at the close |
| `cache_trees.cc` | Classifying an entry | `create_cache_tree()` |
| `retained_names.h` | Keeping a removed name | Reading and freeing the copies |
| `publish.cc` | The unnamed file, which the image's checksum file needs too | Publishing |

**Options.**

| Option | Why not |
|---|---|
| `std::function` for the body | It allocates for any capture above 16 bytes, in every operation |
| Also erasing `run_with_worker()` | Its 38 instantiations are one short loop each |
| Letting `inode.h` include only `context.h` | Nearly every file that includes it calls `Volume::run()` |

**Limit.** The order holds for includes. A few functions are declared in a low module and defined in `fs/ops/`, such as the destructor of `OpenFile`, so the linker still sees a cycle.
