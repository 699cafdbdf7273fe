# One harness for the regression scripts

**Problem.** Each campaign of bug reports had brought a harness of its own. 14 files defined a cluster and a `run_test()`, with 12 definitions of `wait_until` in four
signatures, and five spellings of the verdict. Two pairs of files differed in a directory's prefix alone. A fix of one harness reached no other: only one
unmounted everything below its directory before it removed that directory.

**Decision.** One package, `tests/support/python/harness/`, which `run-isolated` already had on `PYTHONPATH`. `verdict` has the only timeout and exit status, and `cluster.Cluster` the only code that
starts, logs and removes processes. Each topology is a subclass. Steps of one area stay beside its scripts, as `*_steps.py`.

| Option | Verdict |
|---|---|
| One cluster class with one API | About 600 scripts would have had their set-up rewritten. Most reproduce a race, and a fixed bug's script passes whether or not it still has its trigger, so no run would have shown a mistake |
| Keep the old modules as re-exports | No script changes, but the 14 names stay, and `write_file` keeps five meanings |
| Subclasses, and imports rewritten by a program (chosen) | A script's body changes only by renames and by explicit default arguments |
| `tests/harness/` | It needs `tests/` on `PYTHONPATH`, which makes `tests/http`, `tests/grpc` and the others importable |

## Equal names with different behaviour

| Name | Variants | Now |
|---|---|---|
| `write_file` | Buffered; one unbuffered call; creates parents; takes a size; two default contents | `write_file`, `write_unbuffered`, `write_with_parents`, `write_sized_file`. The default content is passed explicitly |
| `read_file` | Raises; returns the `OSError` | `read_file`, `try_read_file` |
| `wait_until` | Returns false; raises, with two orders of arguments | `wait_until`, `wait_or_fail` |
| `run_test` | Limits of 45, 100 and 110 s; one pinned the script to one CPU | Parameters, with each script's former value |
| A mount is ready | It is in the mount table; `stat()` answers; the log says so | Kept for each topology, since one script terminates a daemon that is mounted but has not joined |

## What does differ

- The script's timeout raised `SetupError`, `RuntimeError` or `TimeoutError`, which is an `OSError`. Scripts catch each of these as the outcome of a step, so a timeout could be lost, or become a verdict. It is now a type of its own.
- `wait_until` polls every 20 ms by default. The scripts with network namespaces had 50 ms.
- Six scripts of `operations` wait 20 s instead of 10 s for a mount. Those of `mount` and `limits` choose the server's port themselves.
- The printing of logs by `--verbose` and `--log`, `LOG_DIRECTORY` and the handler of SIGTERM are gone: `run-isolated` keeps the logs of a failure and ends every process.

## Check

All 625 scripts ran once, six at a time on a loaded machine, and 622 gave the verdict that their list demands. Three had a set-up error that was the migration's fault, and now pass:
one reads `--verbose`, which had seemed to serve only the harness, and two share a file of steps that imports no harness, so the program had skipped its renames.

A script that passes may have lost its trigger, so two further comparisons used both harnesses:

- Seven scripts of bugs that have been fixed since 19255a7 ran against that release. Six showed their bug with the same verdict. The seventh needs an option that the release lacks.
- Six scripts of open races had missed their race. Three missed it with the old harness too, and one showed it with both. `fallocate_beside_competitor_sets_size` showed it in 1 of 6 runs, against 2 of 5
  with the old harness, and `asynchronous_write_beside_inode_lock_is_appended` in 0 of 6, against 1 of 5. These counts are too small to show a difference.

## Lists and packages in version 1.3

Each script in `tests/regressions/` shows one bug on unchanged `poolfs` processes, and needs root. `open_bugs.txt` lists the scripts whose bug is open,
and `kernel_limits.txt` those whose behaviour only the kernel could change. `two_cores.txt` lists those for which CTest reserves a second core.
The scripts share the package `tests/support/python/harness/`: a script calls `run_test()` of the `*_cluster` module with its topology. Steps that only one area needs are in that area's `*_steps.py` files.
