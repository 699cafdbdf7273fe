#!/usr/bin/env python3
"""Shows that checker.py can fail. Alters a clean record of recorder.py in several ways, and
requires a report for each alteration.

Usage: falsify.py OUTPUT [TRIAL_COUNT]. Exit status 1 if the unaltered record has a violation, or an
alteration is missed or has no candidate. Each alteration selects calls that overlap no change of
their object, so the altered record is certainly wrong.
"""
import copy
import random
import sys

import checker
import client
from checker import READS, Call

generator = random.Random(1)


def copy_call(call, **changes):
    result = Call()
    for field in Call.__slots__:
        setattr(
            result,
            field,
            changes[field] if field in changes else copy.deepcopy(getattr(call, field, None)),
        )
    return result


class Record:
    def __init__(self, directory):
        self.calls, self.events, self.config = checker.load_history(directory)
        self.objects = checker.partition_calls(self.calls, self.events, self.config)
        self.changes = {
            target: [
                call
                for call in calls
                if call.operation not in READS
                and (not call.error or call.error not in checker.DEFINITE)
            ]
            for target, calls in self.objects.items()
        }

    def is_isolated(self, target, first, last=None):
        """True if no other change of `target` can take effect between the start of `first` and the
        end of `last`.
        """
        last = last or first
        return not any(
            call.start <= last.end and call.limit >= first.start and call not in (first, last)
            for call in self.changes[target]
        )

    def select_calls(self, kinds, operations, condition=lambda call: True):
        calls = [
            call
            for call in self.calls
            if call.target.startswith(kinds)
            and call.operation in operations
            and not call.error
            and condition(call)
        ]
        generator.shuffle(calls)
        return calls

    def select_observed_changes(self, kinds, change_operations, read_operations, condition):
        """Yields each isolated change with a read that follows it before the next change."""
        for change in self.select_calls(kinds, change_operations):
            for read in self.objects[change.target]:
                if (
                    0 < read.start - change.end < 0.3
                    and read.operation in read_operations
                    and not read.error
                    and condition(change, read)
                    and self.is_isolated(change.target, change, read)
                ):
                    yield change, read
                    break


def is_read_of_publication(change, read):
    return (
        read.arguments[0] == change.arguments[0]
        and read.result == change.arguments[1][0] != "empty"
    )


# Each generator yields (target, {original call: its replacement, or a list of them}).
def lose_publication(record):
    for change, read in record.select_observed_changes(
        ("plain", "cross", "base", "tree"),
        ("put", "create"),
        ("open", "read"),
        is_read_of_publication,
    ):
        yield change.target, {read: copy_call(read, error="ENOENT", result=None)}


def lose_write(record):
    for change, read in record.select_observed_changes(
        "file", ("pwrite",), ("pread",), lambda change, read: change.arguments[1][0] in read.result
    ):
        yield change.target, {
            read: copy_call(
                read, result=[0 if cell in change.arguments[1] else cell for cell in read.result]
            )
        }


def tear_write(record):
    for change, read in record.select_observed_changes(
        "file",
        ("pwrite",),
        ("pread",),
        lambda change, read: len(set(change.arguments[1]) & set(read.result)) > 1,
    ):
        last = max(set(change.arguments[1]) & set(read.result))
        yield change.target, {
            read: copy_call(read, result=[0 if cell == last else cell for cell in read.result])
        }


def read_stale_content(record):
    for change, read in record.select_observed_changes(
        ("plain", "cross", "base", "tree", "evict"),
        ("put",),
        ("open", "read"),
        is_read_of_publication,
    ):
        older = [
            call
            for call in record.objects[change.target]
            if call.end < change.start and call.operation == "put" and not call.error
        ]
        if older:
            yield change.target, {read: copy_call(read, result=older[-1].arguments[1][0])}


def read_stale_size(record):
    for change, read in record.select_observed_changes(
        "file", ("append",), ("stat", "fstat"), lambda change, read: read.result[0] is not None
    ):
        yield change.target, {
            read: copy_call(read, result=[read.result[0] - change.result, *read.result[1:]])
        }


def apply_append_twice(record):
    for change, read in record.select_observed_changes(
        "file",
        ("append",),
        ("pread",),
        lambda change, read: change.arguments[0][-1] in read.result
        and len(read.result) < read.arguments[1],
    ):
        yield change.target, {
            read: copy_call(read, result=(read.result + change.arguments[0])[: read.arguments[1]])
        }


def list_during_rename(record, is_present):
    """The listing spans the rename, so only the rename's atomicity excludes its result."""

    def is_read_of_target(change, read):
        return change.arguments[2] != client.EXCHANGE and read.arguments[0] == change.arguments[1]

    for change, read in record.select_observed_changes(
        "plain", ("rename",), ("open", "stat"), is_read_of_target
    ):
        if not is_present or change.arguments[2] == client.NOREPLACE:
            yield change.target, {
                read: copy_call(
                    read,
                    operation="list",
                    arguments=["hot"],
                    start=change.start,
                    result=[(index, is_present) for index in change.arguments[:2]],
                )
            }


def list_both_names(record):
    return list_during_rename(record, True)


def list_neither_name(record):
    return list_during_rename(record, False)


def read_content_of_other_file(record):
    for read in record.select_calls(("plain", "tree"), ("open", "read"), lambda call: call.result):
        other = record.select_calls("cross", ("put",))[0]
        yield read.target, {read: copy_call(read, result=other.arguments[1][0])}


def read_foreign_bytes(record):
    """Passes altered bytes through the client's decoder: one block of another file, or one flipped
    bit.
    """
    for read in record.select_calls(
        "aux",
        ("content", "reread"),
        lambda call: isinstance(call.result, str) and call.result != "empty",
    ):
        data = bytearray(client.make_content(read.result))
        if len(data) >= 8192 and generator.random() < 0.7:
            data[4096:8192] = client.make_content("1-8192")[4096:]
        else:
            data[generator.randrange(len(data))] ^= 1
        yield None, {read: copy_call(read, result=client.decode_content(bytes(data)))}


def change_held_content(record):
    for read in record.select_calls("aux", ("reread",)):
        yield None, {read: copy_call(read, result="1-9000")}


def grant_lock_twice(record):
    """Two holders load one value, and each replaces it."""
    for change, second in record.select_observed_changes(
        "lock",
        ("swap",),
        ("swap",),
        lambda change, second: second.arguments[0] == change.arguments[1],
    ):
        load = max(
            (
                call
                for call in record.objects[change.target]
                if call.client == second.client and call.end <= second.start
            ),
            key=lambda call: call.end,
        )
        yield change.target, {
            load: copy_call(load, start=change.start, result=change.arguments[0]),
            second: copy_call(second, arguments=[change.arguments[0], *second.arguments[1:]]),
        }


def overlap_lock_holders(record):
    for call in select_calls_without_fault(record, "aux", "hold"):
        yield None, {
            call: [
                call,
                copy_call(
                    call,
                    client=0,
                    start=(call.start + call.end) / 2,
                    arguments=[call.arguments[0], True, *call.arguments[2:]],
                ),
            ]
        }


def lose_private_byte(record):
    for call in record.select_calls("aux", ("private_verify",)):
        yield None, {call: copy_call(call, result=[call.result[0], "0" * 12])}


def lose_mapped_store(record):
    for call in record.select_calls("aux", ("slot_verify",), lambda call: call.result != [0]):
        yield None, {call: copy_call(call, result=[0])}


def lose_listed_name(record):
    for call in record.select_calls("aux", ("catalog_list",)):
        yield None, {call: copy_call(call, result={**call.result, "missing": ["name"]})}


def evict_open_file(record):
    for call in select_calls_without_fault(record, "aux", "held_link_count"):
        yield None, {call: copy_call(call, result=0)}


def let_second_exclusive_create_win(record):
    for call in generator.sample(record.calls, len(record.calls)):
        if (
            call.operation == "create"
            and call.error == "EEXIST"
            and not call.target.startswith("evict")
            and record.is_isolated(call.target, call)
        ):
            yield call.target, {call: copy_call(call, error=None)}


def apply_refused_change(record):
    for change, read in record.select_observed_changes(
        ("plain", "tree"), ("put",), ("open", "read"), is_read_of_publication
    ):
        yield change.target, {change: copy_call(change, error="ENOSPC")}


def select_calls_without_fault(record, kinds="plain", operation="stat"):
    return record.select_calls(
        kinds,
        (operation,),
        lambda call: not any(
            event["start"] - 8 < call.start < event["end"] + 8
            and (event["index"] == call.host or event["fault"].startswith("server"))
            for event in record.events
            if "fault" in event
        ),
    )


def fail_without_fault(record):
    for call in select_calls_without_fault(record):
        yield None, {call: copy_call(call, error="EIO", result=None)}


def fail_rename_without_concurrent_move(record):
    for call in select_calls_without_fault(record, ("dirs", "swap", "mixed"), "rename"):
        if record.is_isolated(call.target, call):
            yield None, {call: copy_call(call, error="ESTALE")}


def fail_file_rename_beside_rename(record):
    """The kernel never refuses to move the entry of a regular file."""
    for call in select_calls_without_fault(record, "cross", "rename"):
        yield None, {call: [call, copy_call(call, client=0, error="ESTALE")]}


def fail_removal_beside_move(record):
    for call in select_calls_without_fault(record, "mixed", "rename"):
        removal = copy_call(
            call, client=0, operation="rmdir", arguments=call.arguments[:1], error="ESTALE"
        )
        yield None, {call: [call, removal]}


def stall_without_fault(record):
    for call in select_calls_without_fault(record):
        yield None, {call: copy_call(call, end=call.end + 5)}


ALTERATIONS = [
    lose_publication,
    lose_write,
    tear_write,
    read_stale_content,
    read_stale_size,
    apply_append_twice,
    list_both_names,
    list_neither_name,
    read_content_of_other_file,
    read_foreign_bytes,
    change_held_content,
    grant_lock_twice,
    let_second_exclusive_create_win,
    apply_refused_change,
    fail_without_fault,
    fail_rename_without_concurrent_move,
    fail_file_rename_beside_rename,
    fail_removal_beside_move,
    stall_without_fault,
    overlap_lock_holders,
    lose_private_byte,
    lose_mapped_store,
    lose_listed_name,
    evict_open_file,
]


def find_violation_kinds(record, target, replacements):
    calls = [call for call in record.calls if call not in replacements]
    for replacement in replacements.values():
        calls += replacement if isinstance(replacement, list) else [replacement]
    return {
        kind for kind, _ in checker.check_history(calls, record.events, record.config, {target})
    }


def check_fsck_exemption(record):
    """Only a refused connection during the restart of an unreplicated server is accepted."""
    refusal = "poolfs: tcp://server: cannot connect to the memory server: Connection refused\n"
    for pool, fault, fault_end, output, is_accepted in (
        ("tcp", "server_kill", 3, refusal, True),
        ("tcp", "server_kill", 1, refusal, False),
        ("tcp", "server_pause", 3, refusal, False),
        ("tcp", "server_kill", 3, "record 1 is leaked\n" + refusal, False),
        ("replicated", "server_kill", 3, refusal, False),
    ):
        events = [
            {"fault": fault, "index": 0, "start": 0, "end": fault_end, "result": None},
            {"fault": "fsck", "index": 1, "start": 2, "end": 2.5, "result": [1, output]},
            {"is_complete": True},
        ]
        violations = list(checker.check_results([], events, {**record.config, "pool": pool}))
        if bool(violations) == is_accepted:
            sys.exit(f"pool {pool} with the events {events} has the violations {violations}")


if __name__ == "__main__":
    record, trial_count = Record(sys.argv[1]), int(sys.argv[2]) if sys.argv[2:] else 10
    violations = list(checker.check_history(record.calls, record.events, record.config))
    if violations:
        sys.exit(f"the unaltered record has {len(violations)} violations: {violations[0]}")
    check_fsck_exemption(record)
    failure_count = 0
    for alteration in ALTERATIONS:
        results = [
            find_violation_kinds(record, *candidate) - {"undecided"}
            for _, candidate in zip(range(trial_count), alteration(record))
        ]
        failure_count += not results or not all(results)
        print(
            (
                f"{alteration.__name__}: {sum(map(bool, results))} of {len(results)} reported as"
                f" {sorted(set().union(*results))}"
            ),
            flush=True,
        )
    print(
        f"VERDICT: {len(ALTERATIONS) - failure_count} of {len(ALTERATIONS)} alterations were"
        " reported in every trial"
    )
    sys.exit(bool(failure_count))
