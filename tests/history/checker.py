#!/usr/bin/env python3
"""Checks a history of recorder.py. Usage: checker.py OUTPUT [--strict]. Exit status
1 if it reports a violation.
"""
import bisect
import collections
import fcntl
import glob
import json
import os
import stat
import sys

from client import get_group_paths, is_directory_group

INFINITY = float("inf")
DEFINITE = {
    None,
    "ENOENT",
    "EEXIST",
    "EISDIR",
    "ENOTDIR",
    "ENOTEMPTY",
    "EINVAL",
    "ENODATA",
    "ENOSPC",
}
READS = {
    "open",
    "read",
    "stat",
    "size",
    "readlink",
    "list",
    "pread",
    "fstat",
    "seek_end",
    "getxattr",
    "listxattr",
    "load",
    "children",
}
DISCONNECTED = {
    "ENOTCONN",
    "ECONNABORTED",
    "EIO",
    "ECANCELED",
    "EINTR",
    "ELOOP",
    "ECONNREFUSED",
    "ECONNRESET",
    "EPIPE",
    "EFAULT",
}
OPENS = ("open", "open_taken", "creat")
PUTS = ("put", "create", "replace", "flood")
KILLS = ("kill", "term", "pause_kill")
IS_STRICT = "--strict" in sys.argv


class Call:
    __slots__ = "client start end limit host via target operation arguments error result".split()

    def __repr__(self):
        return (
            f"{self.start:.6f}..{self.end:.6f} c{self.client} h{self.host} {self.via}"
            f" {self.target} {self.operation} {str(self.arguments)[:170]} ->"
            f" {self.error or str(self.result)[:520]}"
        )


def load_history(directory):
    calls = []
    for path in sorted(glob.glob(f"{directory}/client*.jsonl")):
        previous = call = None
        for line in open(path):
            if not line.endswith("\n"):
                break
            row = json.loads(line)
            if len(row) == 6:
                previous, call = call, Call()
                call.start, call.host, call.via, call.target, call.operation, call.arguments = row
                call.client, call.end, call.error, call.result = (
                    int(path.rsplit("client", 1)[1][:-6]),
                    INFINITY,
                    "PENDING",
                    None,
                )
                calls.append(call)
            else:
                call.start, call.end, call.error, call.result = row
                if call.operation in ("open", "creat"):
                    call.result = None
                if call.operation == "content":
                    (calls[-3] if previous.operation == "open_taken" else previous).result = (
                        call.result
                    )
    return (
        calls,
        [json.loads(line) for line in open(f"{directory}/events.jsonl")],
        json.load(open(f"{directory}/config.json")),
    )


def set_item(items, index, value):
    return items[:index] + (value,) + items[index + 1:]


def step_names(state, call, is_unknown):
    """Returns the next state, or None if the call's outcome is impossible in `state`."""
    operation, arguments, result = call.operation, call.arguments, call.result
    if operation == "list":
        return (
            state
            if all((state[index] is not None) == is_present for index, is_present in result)
            else None
        )
    index = arguments[0]
    old, error, new, matches = state[index], None, state, True
    is_directory = old is not None and stat.S_ISDIR(old[2])
    if operation in ("put", "create", "replace", "creat"):
        new = state if operation == "creat" and old else set_item(state, index, tuple(arguments[1]))
        error = (
            "EEXIST"
            if operation == "create" and old
            else (
                "ENOENT"
                if operation == "replace" and not old
                else "EISDIR" if is_directory else None
            )
        )
        matches = operation != "creat" or result is None or tuple(result) == new[index][1:]
    elif old is None:
        error = "ENOENT"
    elif operation in ("open", "read", "take", "readlink"):
        matches, new = result in (None, old[0]), (
            set_item(state, index, None) if operation == "take" else state
        )
        error = "EINVAL" if operation == "readlink" and not stat.S_ISLNK(old[2]) else None
    elif operation in ("stat", "size"):
        matches = result == (list(old[1:]) if operation == "stat" else old[1])
    elif operation in ("unlink", "rmdir"):
        new, error = set_item(state, index, None), (
            None
            if is_directory == (operation == "rmdir")
            else "EISDIR" if is_directory else "ENOTDIR"
        )
    if operation == "rename":
        other, flags = state[arguments[1]], arguments[2]
        # The kernel derives these errors from two separate lookups (P2: one component at a time).
        if not IS_STRICT and (
            (call.error, flags) == ("EEXIST", 1)
            or (call.error in ("EISDIR", "ENOTDIR") and not flags and "mixed" in call.target)
        ):
            return (
                state
                if other
                and (call.error == "EEXIST" or stat.S_ISDIR(other[2]) == (call.error == "EISDIR"))
                else None
            )
        if old:
            new = set_item(set_item(state, index, other if flags == 2 else None), arguments[1], old)
            if flags == 2:
                error = None if other else "ENOENT"
            elif other:
                error = (
                    "EEXIST"
                    if flags
                    else (
                        ("ENOTDIR" if is_directory else "EISDIR")
                        if is_directory != stat.S_ISDIR(other[2])
                        else "ENOTEMPTY" if is_directory and other[0] != "empty" else None
                    )
                )
    if is_unknown:
        return None if error else new
    return None if error != call.error else state if error else new if matches else None


def step_evictable(state, call, is_unknown):
    return step_names(state, call, is_unknown) or step_names((None,), call, is_unknown)


def step_file(state, call, is_unknown):
    cells, mode, owner, mtime, link_count, attributes = state
    operation, arguments, result, error = call.operation, call.arguments, call.result, None
    if operation == "getxattr":
        return state if attributes[arguments[0]] == result else None
    if call.error and not is_unknown and operation not in ("setxattr", "removexattr"):
        return None
    if operation == "pread":
        return state if list(cells[arguments[0]:arguments[0] + arguments[1]]) == result else None
    if operation in ("stat", "fstat"):
        is_time_right = (
            mtime == "any" or result[3] == mtime or (mtime == "now" and result[3] > 10**18)
        )
        return (
            state
            if is_time_right
            and result[0] in (None, len(cells))
            and (mode, owner, link_count) == (*result[1:3], result[4])
            else None
        )
    if operation == "seek_end":
        return state if result in (None, len(cells)) else None
    if operation == "listxattr":
        return state if result == [f"user.{key}" for key in range(2) if attributes[key]] else None
    if operation in ("pwrite", "append"):
        offset, values = (len(cells), arguments[0]) if operation == "append" else arguments[:2]
        if not is_unknown and result != len(values):
            return None
        cells, mtime = (cells + (0,) * offset)[:offset] + tuple(values) + cells[
            offset + len(values):
        ], "now"
    elif operation in ("truncate", "ftruncate"):
        cells, mtime = (cells + (0,) * arguments[0])[: arguments[0]], (
            "any" if len(cells) == arguments[0] else "now"
        )
    elif operation == "punch":
        new = tuple(
            0 if arguments[0] <= i < arguments[0] + arguments[1] else value
            for i, value in enumerate(cells)
        )
        cells, mtime = new, "any" if new == cells else "now"
    elif operation in ("allocate", "reserve"):
        cells, mtime = (
            cells + (0,) * ((arguments[0] + arguments[1] - len(cells)) * (operation == "allocate")),
            "any",
        )
    elif operation in ("link", "unlink"):
        link_count += 1 if operation == "link" else -1
    elif operation in ("setxattr", "removexattr"):
        old, flags = attributes[arguments[0]], arguments[2] if operation == "setxattr" else 2
        error = "EEXIST" if old and flags == 1 else "ENODATA" if not old and flags == 2 else None
        attributes = set_item(
            attributes, arguments[0], arguments[1] if operation == "setxattr" else None
        )
    else:
        mode, owner, mtime = set_item(
            (mode, owner, mtime), ("chmod", "chown", "utime").index(operation), arguments[0]
        )
    if error != (None if is_unknown else call.error):
        return None
    return state if error else (cells, mode, owner, mtime, link_count, attributes)


def step_lock(state, call, is_unknown):
    if call.operation == "load":
        return state if list(state) == call.result else None
    return tuple(call.arguments[1]) if list(state) == call.arguments[0] else None


def step_nest(state, call, is_unknown):
    # The paths may be outdated, and resolve one component at a time.
    if call.error and not is_unknown:
        errors = ("ENOENT", "EINVAL", "ENOTEMPTY") if call.operation == "move" else ("ENOENT",)
        return state if call.error in errors else None
    if call.operation == "children":
        return (
            state
            if [node for node, parent in enumerate(state) if parent == call.arguments[0]]
            == call.result
            else None
        )
    child, parent, destination = call.arguments[:3]
    ancestor = destination
    while ancestor not in (-1, child):
        ancestor = state[ancestor]
    return (
        set_item(state, child, destination) if state[child] == parent and ancestor == -1 else None
    )


def get_model(target):
    kind = target.split(":")[0]
    if kind in ("file", "lock", "nest"):
        return {
            "file": (step_file, (tuple(range(1, 21)), 0o644, 0, "now", 1, (None, None))),
            "lock": (step_lock, (0,)),
            "nest": (step_nest, (-1, 0, -1, 2)),
        }[kind]
    mode = stat.S_IFDIR | 0o755 if is_directory_group(target) else stat.S_IFREG | 0o644
    return step_evictable if kind == "evict" else step_names, tuple(
        (
            (f"{target}.{index}-9000", 9000, mode)
            if (kind == "base" or is_directory_group(target)) and index < 2
            else None
        )
        for index in range(len(get_group_paths(target)))
    )


def check_linearizable(target, calls):
    """Just-in-time linearization. A configuration is a state and the set of pending calls that are
    linearized already.
    """
    step, initial = get_model(target)
    unknown = [call.error not in DEFINITE for call in calls]
    is_observer = [
        not unknown[i] and (call.operation in READS or call.error is not None)
        for i, call in enumerate(calls)
    ]
    configurations, pending, optional = (
        {(initial, frozenset())},
        set(),
        frozenset(i for i in range(len(calls)) if unknown[i]),
    )
    for now, is_end, current in sorted(
        [(call.start, 0, i) for i, call in enumerate(calls)]
        + [(call.limit, 1, i) for i, call in enumerate(calls)]
    ):
        if not is_end:
            pending.add(current)
            continue
        if unknown[current]:
            pending.remove(current)
            configurations = {(state, done - {current}) for state, done in configurations} | {
                (new, done)
                for state, done in configurations
                if current not in done and (new := step(state, calls[current], True))
            }
            continue
        queue, seen, survivors, memo = (
            collections.deque(sorted(configurations, key=lambda entry: len(entry[1]))),
            {},
            set(),
            {},
        )
        while queue:
            state, done = queue.popleft()
            if state not in memo:
                memo[state] = [
                    (i, new) for i in pending if (new := step(state, calls[i], unknown[i]))
                ]
            done = done.union(i for i, new in memo[state] if is_observer[i] and new == state)
            # A configuration that has used fewer unknown calls subsumes one that has used more.
            variants = seen.setdefault((state, done - optional), [])
            if any(variant <= done for variant in variants):
                continue
            variants.append(done)
            if current in done:
                survivors.add((state, done - {current}))
                continue
            queue.extend((new, done | {i}) for i, new in memo[state] if i not in done)
            if len(seen) > 150000:
                return (
                    "undecided",
                    (
                        f"{target}: search limit at call"
                        f" {sum(call.start < now for call in calls)} of {len(calls)}"
                    ),
                )
        if not survivors:
            failed = calls[current]
            nearby = (
                sorted(
                    (call for call in calls if call.end < failed.start), key=lambda call: call.end
                )[-7:]
                + [call for call in calls if call.start <= now and call.limit >= failed.start][:16]
            )
            return (
                "not linearizable",
                f"{failed}\n  states"
                f" {str(list({state for state, _ in configurations})[:3])[:900]}\n"
                + "\n".join(f"    {call}" for call in nearby),
            )
        pending.remove(current)
        configurations = survivors


def partition_calls(calls, events, config):
    """Sets the last instant at which each call may take effect, and groups the calls by object."""
    objects = collections.defaultdict(list)
    paths = {
        group: [
            (name.rpartition("/")[0], name.rpartition("/")[2][:12])
            for name in get_group_paths(group)
        ]
        for group in config["groups"]
    }
    for call in sorted(calls, key=lambda call: call.start):
        call.limit = call.end
        if call.target == "listing":
            for group, names in paths.items() if isinstance(call.result, list) else []:
                part = Call()
                for field in Call.__slots__:
                    setattr(part, field, getattr(call, field))
                part.result = [
                    (index, name in call.result)
                    for index, (directory, name) in enumerate(names)
                    if directory == call.arguments[0]
                ]
                objects[group] += [part] * bool(part.result)
        elif (
            call.target.startswith("evict")
            and call.operation in ("put", "create")
            and call.error == "ENOENT"
            and any(
                event.get("index") == call.host
                and event["end"] - event["start"] > config["lease"] * 0.8
                and event["start"] < call.end < event["end"] + 1
                for event in events
            )
        ):
            continue  # The temporary file of an expired host may have been evicted.
        elif (
            call.target != "aux"
            and call.error != "ENOSPC"
            and (
                call.error in DEFINITE
                or (
                    call.operation not in READS
                    and call.error not in ("ELOOP", "ECONNREFUSED", "ENOTCONN")
                )
            )
        ):
            objects[call.target].append(call)
    for members in objects.values():
        successes = collections.defaultdict(list)
        for call in members:
            if not call.error and call.operation not in READS:
                successes[call.host].append(call)
        for call in members:
            if call.error not in DEFINITE:
                # It takes effect before a later call of its host succeeds. This uses the next
                # change of the same object.
                end = (
                    call.end
                    if call.end < INFINITY
                    else next(
                        (
                            event["end"]
                            for event in events
                            if event.get("fault") == "kill_client"
                            and event["result"] == call.client
                        ),
                        INFINITY,
                    )
                )
                position = bisect.bisect(successes[call.host], end, key=lambda other: other.start)
                call.limit = (
                    successes[call.host][position].end + 1e-6
                    if position < len(successes[call.host])
                    else INFINITY
                )
    return objects


def is_rename_across_directories(call):
    if call.operation != "rename":
        return call.operation == "move"
    paths = get_group_paths(call.target)
    return len({os.path.dirname(paths[index]) for index in call.arguments[:2]}) == 2


def may_be_refused_move(call, calls):
    """True if the kernel may have refused twice to move a directory's entry for a rename. That
    needs a concurrent move among the same names, and one of the two renames must cross directories.
    See journal/bugs/concurrent-directory-renames-give-estale.md.
    """
    return (
        call.via != "http"
        and call.target.startswith(("nest", "dirs", "swap", "mixed"))
        and call.operation in ("move", "rename", "put")
        and any(
            other.target == call.target
            and other.operation in ("move", "rename")
            and not other.error
            and other.start <= call.end
            and other.end >= call.start
            and (is_rename_across_directories(other) or is_rename_across_directories(call))
            for other in calls
        )
    )


def check_results(calls, events, config):
    faults = [
        event
        for event in events
        if event.get("fault") not in (None, "kill_client", "fsck", "prune", "signal", "export")
    ]

    def find_faults(call, start, slack=1):
        return [
            fault
            for fault in faults
            if fault["start"] <= call.end
            and fault["end"] + slack >= start
            and (fault["fault"].startswith("server") or fault["index"] == call.host)
        ]

    def may_have_expired(call, start):
        return any(
            fault["fault"] == "fence" or fault["end"] - fault["start"] > config["lease"] * 0.8
            for fault in find_faults(call, start)
            if config["pool"] != "replicated" or not fault["fault"].startswith("server")
        )

    def may_wait_for_mapping_lock(call):
        """A host that has a fault can hold the file's mapping lock until its lease ends."""
        return (
            (
                call.operation == "private_store"
                or (call.operation == "swap" and "mmap" in call.arguments)
                or (call.operation == "load" and "sendfile" in call.arguments)
            )
            and call.end - call.start < config["lease"] + 2.5
            # Without a fault, the holder gives the lock up within about a second.
            and sum(
                max(0, min(fault["end"], call.end) - max(fault["start"], call.start))
                for fault in faults
            )
            > 0.5
        )

    def reports_lost_mapping_lock(call):
        """True for the EIO of an msync after a failed verification, if its host may have expired
        since the mmap.
        """
        if (call.operation, call.error) != ("private_save", "EIO"):
            return False
        mapping_time = max(
            other.start
            for other in calls
            if (other.client, other.host, other.operation)
            == (call.client, call.host, "private_mmap")
            and other.start < call.start
        )
        return "error_check" in call.arguments and may_have_expired(call, mapping_time)

    def is_reported_loss(verification):
        later_saves = [
            call
            for call in calls
            if (call.client, call.operation) == (verification.client, "private_save")
            and call.start > verification.start
            and call.arguments[-1] == verification.arguments[-1]
        ]
        return (
            {"lacks_only_stores": True} in verification.result
            and later_saves
            and reports_lost_mapping_lock(min(later_saves, key=lambda call: call.start))
        )

    def overlaps_change(call):
        return any(
            other.target == call.target
            and other.operation not in READS
            and other.start <= call.end
            and other.limit >= call.start
            for other in calls
        )

    def may_have_lost_lock(call):
        """True if the call's descriptor can have had a lock, or the file's mapping lock."""
        if call.operation == "close":
            opening = max(
                (
                    other
                    for other in calls
                    if other.client == call.client
                    and other.start < call.start
                    and (other.operation in OPENS or "excl" in other.arguments)
                ),
                key=lambda other: other.start,
            )
            return (opening.target, opening.operation) == ("aux", "open") and (
                opening.arguments[1] & os.O_RDWR
                or opening.arguments[0].startswith("files/lock")
                or opening.arguments == ["other", os.O_RDONLY]
            )
        if call.operation == "private_verify":
            return call.arguments[1] not in ("GET", "stat")
        return call.operation in (
            "load",
            "swap",
            "lock",
            "locked_reread",
            "private_refresh",
            "private_copy",
        )

    def is_unjustified_fsck_failure(event):
        """A command fails with one line if a server is not running when it starts, unless the pool
        is replicated.
        """
        if event.get("fault") != "fsck" or not event["result"] or event["result"][0] in (0, 3):
            return False
        status, output = event["result"]
        return not (
            status == 1
            and config["pool"] != "replicated"
            and output.endswith(": cannot connect to the memory server: Connection refused\n")
            and output.count("\n") == 1
            and any(
                fault["fault"] in ("server_kill", "server_term")
                and fault["start"] <= event["end"]
                and fault["end"] >= event["start"]
                for fault in faults
            )
        )

    for event in events:
        if "problem" in event or is_unjustified_fsck_failure(event):
            yield "recorder event", str(event)
        if event.get("result") == "truncated export" and not any(
            fault["fault"].startswith("server")
            and fault["start"] <= event["end"]
            and fault["end"] >= event["start"]
            for fault in faults
        ):
            yield "recorder event", str(event)
    if not any(event.get("is_complete") for event in events):
        yield "recorder event", "the run is incomplete"
    holders = []
    for call in sorted(
        (call for call in calls if call.operation == "hold" and not call.error),
        key=lambda call: call.start,
    ):
        holders = [other for other in holders if other.end > call.start]
        kind, is_exclusive, first, size, _ = call.arguments
        for other in holders:
            other_kind, is_other_exclusive, other_first, other_size, _ = other.arguments
            if (
                kind == other_kind
                and (is_exclusive or is_other_exclusive)
                and first < other_first + other_size
                and other_first < first + size
                and not any(
                    may_have_expired(holder, holder.arguments[-1])
                    or any(
                        fault["fault"] in KILLS
                        for fault in find_faults(holder, holder.arguments[-1], 0)
                    )
                    for holder in (call, other)
                )
            ):
                yield f"two holders of a {kind} lock", f"{other}\n    {call}"
        holders.append(call)
    stale_rename_count = 0
    for call in calls:
        operation, error = call.operation, call.error
        if (
            isinstance(call.result, str)
            and call.result.startswith("CORRUPT")
            and operation != "open"
        ):
            yield "corrupt", call
        if (
            operation in ("reread", "locked_reread")
            and not error
            and call.result != call.arguments[0]
        ):
            yield "changed content", call
        if (
            operation == "private_verify"
            and not error
            and call.result != call.arguments[2]
            and not is_reported_loss(call)
        ):
            trail = [
                other
                for other in calls
                if other.client == call.client and call.start - 5 < other.start < call.end + 5
            ]
            yield f"wrong private content {call.arguments[1]}", "".join(
                f"\n    {other}"
                for other in trail[max(0, trail.index(call) - 14):trail.index(call) + 3]
            )
        if (
            operation in ("catalog_list", "catalog_readlink", "slot_verify")
            and not error
            and call.result != call.arguments[0]
        ):
            yield f"wrong result of {operation}", call
        if (
            operation == "held_link_count"
            and not error
            and call.result != 1
            and not may_have_expired(call, call.arguments[-1])
        ):
            yield "eviction of an open file", call
        if operation == "write_immutable" and not error:
            yield "write to an immutable file", call
        if (
            2.5 < call.end - call.start < INFINITY
            and operation != "lock"
            and not find_faults(call, call.start)
            and not may_wait_for_mapping_lock(call)
        ):
            yield f"stall {operation}", call
        if error in (None, "PENDING") or (operation, error) in (
            ("write_immutable", "EPERM"),
            ("remove", "ENOENT"),
            ("private_remove", "ENOENT"),
            ("open_entry", "ENOENT"),
            ("prune_parents", "ENOENT"),
            ("prune_parents", "ENOTEMPTY"),
        ):
            continue
        if reports_lost_mapping_lock(call):
            continue
        # Only the lock of a register, which has two arguments, records whether it may wait.
        if (operation, error) == ("lock", "EAGAIN") and (
            len(call.arguments) > 2 or call.arguments[1] & fcntl.LOCK_NB
        ):
            continue
        # A GET of a changing file may end early, and a page fault may fail on a full pool.
        if (error, operation, call.via) == ("EPIPE", "pread", "http") and overlaps_change(call):
            continue
        if (
            error == "EFAULT"
            and config["fill"]
            and (
                operation in ("write", "private_store", "slot_store", "swap")
                # A load reserves its page's block too, since that file is open with O_RDWR.
                or (operation == "slot_verify" and call.arguments[2] == "load")
            )
        ):
            continue
        if error == "ESTALE" and stale_rename_count < 3 and may_be_refused_move(call, calls):
            stale_rename_count += 1
            continue
        if error == "ENOSPC":
            if not config["fill"] or (
                operation
                in READS
                | {
                    "remove",
                    "unlink",
                    "rmdir",
                    "removexattr",
                    "content",
                    "reread",
                    "private_verify",
                    "private_remove",
                    "private_otrunc",
                    "catalog_list",
                    "catalog_unlink",
                }
                and not call.target.startswith("base")
                and (call.target, operation) != ("aux", "open")
                and call.arguments[:1] != ["sendfile"]
            ):
                yield f"ENOSPC {operation}", call
        elif error not in DEFINITE or call.target in ("aux", "listing"):
            opened = (
                call.arguments[-1]
                if call.arguments and isinstance(call.arguments[-1], float)
                else call.start
            )
            since_open = find_faults(call, opened)
            if error in DISCONNECTED and any(
                fault["fault"] in KILLS
                or (fault["fault"], operation) == ("replace", "private_verify")
                for fault in since_open
            ):
                continue
            # A fence ends the host's calls in flight. On a nearly full pool, a tree admits only
            # smaller files, and a lock may find no record.
            if (
                error in ("EIO", "EFAULT", "EPIPE")
                and any(fault["fault"] == "fence" for fault in find_faults(call, call.start))
            ) or (error in ("EFBIG", "ENOLCK") and config["fill"]):
                continue
            outages = [
                fault
                for fault in find_faults(call, call.start, 2)
                if config["pool"] != "replicated" or not fault["fault"].startswith("server")
            ]
            if (
                error in ("EIO", "ENOMEM", "EFAULT", "EPIPE")
                and config["pool"] != "mapped"
                and sum(fault["end"] - fault["start"] for fault in outages)
                > config["reconnect_timeout"] * 0.6
            ):
                continue
            if may_have_expired(call, opened) and (
                (
                    error == "ESTALE"
                    and operation
                    in (
                        "reread",
                        "content",
                        "touch",
                        "write_immutable",
                        "write",
                        "close",
                        "first_link_count",
                        "held_link_count",
                    )
                )
                # An expired host loses its unnamed files, also those of a PUT.
                or (error == "ESTALE" and "tmpfile" in call.arguments)
                or (error == "EIO" and call.via == "http" and operation in PUTS)
                or (error in ("EIO", "EFAULT") and may_have_lost_lock(call))
            ):
                continue
            last_faults = [
                (fault["fault"], round(fault["start"], 2), round(fault["end"], 2))
                for fault in since_open[-3:]
            ]
            yield (
                f"unexpected {error} {call.target.split(':')[0]} {operation}",
                f"{call} faults={last_faults}",
            )


def check_change_times(calls):
    """The change time of a file never decreases, and its st_ino is constant."""
    statuses = [call for call in calls if call.operation in ("stat", "fstat") and not call.error]
    latest = None
    for _, is_end, i in sorted(
        [(call.start, 0, i) for i, call in enumerate(statuses)]
        + [(call.end, 1, i) for i, call in enumerate(statuses)]
    ):
        call = statuses[i]
        if (
            not is_end
            and latest
            and (call.result[5] < latest.result[5] or call.result[6] != latest.result[6])
        ):
            yield "change time or inode number", f"{latest}\n    {call}"
        if is_end and (not latest or call.result[5] > latest.result[5]):
            latest = call


def check_history(calls, events, config, targets=None):
    """Yields (kind, detail) for each violation. `targets` restricts the objects that are
    linearized.
    """
    objects = partition_calls(calls, events, config)
    yield from check_results(calls, events, config)
    for target, members in sorted(objects.items(), key=lambda item: item[0].startswith("file")):
        if targets is None or target in targets:
            yield from filter(None, [check_linearizable(target, members)])
            yield from check_change_times(members) if target.startswith("file") else []


if __name__ == "__main__":
    calls, events, config = load_history(sys.argv[1])
    print(
        sys.argv[1],
        len(calls),
        "calls",
        dict(collections.Counter(call.via for call in calls)),
        dict(collections.Counter(event["fault"] for event in events if "fault" in event)),
    )
    print("errors", dict(collections.Counter(call.error for call in calls)))
    counts = collections.Counter()
    for kind, detail in check_history(calls, events, config):
        counts[kind] += 1
        if counts[kind] <= (
            4 if kind in ("not linearizable", "undecided", "recorder event") else 2
        ):
            print(f"{kind.upper()}: {detail}", flush=True)
    print("VERDICT", sys.argv[1], dict(counts) or "no violation")
    sys.exit(bool(counts))
