/*
 * The listing of src/fs/listing/snapshot_builder.cc finds only records that existed at its snapshot version, and has
 * them all if it has as many as the snapshot version counts, while writers create, remove and rename, allocate
 * shards and wrap their removal logs. It finds them all if no removal log dropped a record, or if the
 * writers retained every record.
 *
 * verify: -DOPERATION_COUNT=3 -DRING_CAPACITY=1
 * verify: -DOPERATION_COUNT=3 -DRING_CAPACITY=2
 * verify: -DOPERATION_COUNT=3 -DRING_CAPACITY=1 -DHAS_RETENTION
 *
 * A transaction is one step, as transaction.pml justifies. Writer i uses shard i and removal log i; shard 1
 * is allocated by its first use. Sets of records are bit masks, and record 0 means none.
 *
 * The listing starts from the snapshot of the initial state, with or without its record. That is
 * the induction step: every attempt leaves a subset of the records of its snapshot version.
 */
#ifndef OPERATION_COUNT
#define OPERATION_COUNT 2 /* In total; at most 5. */
#endif
#ifndef REMOVAL_LOG_CAPACITY
#define REMOVAL_LOG_CAPACITY 1
#endif
#define WRITER_COUNT 2
#define SLOT_COUNT 2
#define RECORD_COUNT 8
#define BIT(record) (1 << (record))

/* An event is a shard and the version that the change gave to it. */
#define EVENT(shard, version) ((shard) * 16 + (version))
#define IS_AT_OR_BEFORE_SNAPSHOT_VERSION(event) ((event) % 16 <= snapshot_version[(event) / 16])
#define REMOVAL_LOG_INDEX(removal_log, position) ((removal_log) * REMOVAL_LOG_CAPACITY + (position) % REMOVAL_LOG_CAPACITY)
#define INITIAL_RECORD_COUNT 1
#define IS_COMPLETE ((snapshot[0] != 0) + (snapshot[1] != 0) == snapshot_record_count)

byte slots[SLOT_COUNT];
byte insert_versions[RECORD_COUNT], record_slots[RECORD_COUNT];
byte shards[WRITER_COUNT];
short record_counts[WRITER_COUNT];
byte shard_count = 1;
byte heads[WRITER_COUNT], tails[WRITER_COUNT];
byte removal_log_records[WRITER_COUNT * REMOVAL_LOG_CAPACITY], removal_log_remove_versions[WRITER_COUNT * REMOVAL_LOG_CAPACITY];
byte retained_remove_versions[RECORD_COUNT]; /* 0 for a record that is in no overflow tree. */
byte next_record = 2, operation_count;

/* Ghost state. */
byte live_records, freed_records;

inline release_oldest(removal_log) {
  freed_records = freed_records | BIT(removal_log_records[REMOVAL_LOG_INDEX(removal_log, tails[removal_log])]);
  tails[removal_log]++
}

inline remove_entry(writer, slot) {
  if :: heads[writer] - tails[writer] == REMOVAL_LOG_CAPACITY -> release_oldest(writer) :: else fi;
  removal_log_records[REMOVAL_LOG_INDEX(writer, heads[writer])] = slots[slot];
  removal_log_remove_versions[REMOVAL_LOG_INDEX(writer, heads[writer])] = event;
#ifdef HAS_RETENTION
  retained_remove_versions[slots[slot]] = event;
#endif
  heads[writer]++;
  shards[writer]++;
  record_counts[writer]--;
  live_records = live_records & ~BIT(slots[slot]);
  slots[slot] = 0
}

inline insert_entry(writer, slot) {
  slots[slot] = next_record;
  insert_versions[next_record] = event;
  record_slots[next_record] = slot;
  shards[writer]++;
  record_counts[writer]++;
  live_records = live_records | BIT(next_record);
  next_record++
}

proctype Writer(byte writer) {
  byte slot, event;
end:
  do
  :: atomic {
       operation_count < OPERATION_COUNT ->
       select (slot : 0 .. SLOT_COUNT - 1);
       operation_count++;
       event = EVENT(writer, shards[writer] + 1);
       if :: writer == shard_count -> shard_count++ :: else fi;
       if
       :: slots[slot] == 0 -> insert_entry(writer, slot)
       :: slots[slot] != 0 -> remove_entry(writer, slot)
       :: slots[slot] != 0 -> /* A rename, which may replace the other entry. */
          remove_entry(writer, slot);
          select (slot : 0 .. SLOT_COUNT - 1);
          if :: slots[slot] != 0 -> remove_entry(writer, slot) :: else fi;
          insert_entry(writer, slot)
       fi;
       slot = 0; event = 0
     }
  :: d_step { tails[writer] < heads[writer] -> release_oldest(writer) }
  od
}

/* Freed memory may hold anything, so a copy of it must never be used. */
inline copy_record(index) {
  is_garbage[index] = is_garbage[index] || (freed_records & BIT(record)) != 0
}

/* Adds the records of `removal_log` from `first_position` on to `earlier_remove_versions` or `later_remove_versions`. */
inline copy_removal_log(removal_log, first_position) {
  d_step {
    position = (first_position > tails[removal_log] -> first_position : tails[removal_log]);
    start_position = position;
    end_position = heads[removal_log]
  }
  do
  :: position == end_position -> break
  :: else ->
     d_step {
       record = removal_log_records[REMOVAL_LOG_INDEX(removal_log, position)];
       copied_records[position - start_position] = record;
       copied_remove_versions[position - start_position] = removal_log_remove_versions[REMOVAL_LOG_INDEX(removal_log, position)];
       is_garbage[position - start_position] = position + REMOVAL_LOG_CAPACITY < heads[removal_log]
     }
     d_step { copy_record(position - start_position); position++; record = 0 }
  od;
  atomic {
    do
    :: position == start_position -> break
    :: else ->
       position--;
       record = copied_records[position - start_position];
       if
#ifndef DEFECT_NO_TAIL_CHECK
       :: position < tails[removal_log]
#endif
       :: else ->
          assert(!is_garbage[position - start_position]);
          if
          :: IS_AT_OR_BEFORE_SNAPSHOT_VERSION(copied_remove_versions[position - start_position]) ->
             earlier_remove_versions = earlier_remove_versions | BIT(record);
             earlier_removal_count++
          :: else -> later_remove_versions = later_remove_versions | BIT(record)
          fi
       fi;
       is_garbage[position - start_position] = false;
       copied_records[position - start_position] = 0;
       copied_remove_versions[position - start_position] = 0
    od;
    position = 0; start_position = 0; end_position = 0; record = 0
  }
}

/* The previous snapshot version has version 0 in each shard, and its removal logs were empty. */
inline remove_dead_records() {
  copy_removal_log(0, 0);
  copy_removal_log(1, 0);
  d_step {
#ifdef DEFECT_NO_REMOVE_VERSION_COUNT
    are_records_proven = true;
#else
    are_records_proven =
        2 * earlier_removal_count == snapshot_version[0] + snapshot_version[1] - (snapshot_record_count - INITIAL_RECORD_COUNT);
#endif
    snapshot[1] = (are_records_proven && (earlier_remove_versions & BIT(1)) != 0 -> 0 : snapshot[1]);
    earlier_remove_versions = 0; earlier_removal_count = 0; later_remove_versions = 0
  }
}

inline add_record() {
  if
#ifndef DEFECT_NO_INSERT_VERSION_FILTER
  :: !IS_AT_OR_BEFORE_SNAPSHOT_VERSION(insert_versions[record])
#endif
  :: else -> snapshot[record_slots[record]] = record
  fi
}

/* A slot that changes during the copy is skipped. */
inline scan_slot(slot) {
  d_step {
    record = slots[slot];
    if
    :: snapshot[slot] != 0 && (are_records_proven || snapshot[slot] == record) -> record = 0
#ifdef DEFECT_NO_SLOT_COMPARISON
    :: else
#else
    :: else -> snapshot[slot] = 0
#endif
    fi
  }
  copy_record(0);
  atomic {
    if
    :: record == 0
#ifndef DEFECT_NO_SLOT_VALIDATION
    :: record != 0 && slots[slot] != record
#endif
    :: else -> assert(!is_garbage[0]); add_record()
    fi;
    record = 0; is_garbage[0] = false
  }
}

inline add_removed_records() {
  atomic {
#ifdef DEFECT_NO_REMOVE_VERSION_FILTER
    later_remove_versions = later_remove_versions | earlier_remove_versions;
#endif
    for (record : 1 .. RECORD_COUNT - 1) {
      if
      :: (later_remove_versions & BIT(record)) != 0 || !IS_AT_OR_BEFORE_SNAPSHOT_VERSION(retained_remove_versions[record]) ->
         add_record()
      :: else
      fi
    }
  }
}

/* A repeated collect is the same as a listing that starts later, which the search also covers. */
proctype Lister() {
  byte first_positions[WRITER_COUNT], snapshot_version[WRITER_COUNT], snapshot_shard_count;
  short snapshot_record_count;
  byte snapshot[SLOT_COUNT], copied_records[REMOVAL_LOG_CAPACITY], copied_remove_versions[REMOVAL_LOG_CAPACITY];
  byte record, position, start_position, end_position, expected;
  byte earlier_remove_versions, earlier_removal_count, later_remove_versions;
  bool are_records_proven, is_garbage[REMOVAL_LOG_CAPACITY];

#ifndef DEFECT_HEADS_AFTER_SNAPSHOT_VERSION
  first_positions[0] = heads[0];
  first_positions[1] = heads[1];
#endif
  snapshot_shard_count = shard_count;
  d_step { snapshot_version[0] = shards[0]; snapshot_record_count = record_counts[0] }
  d_step {
    snapshot_version[1] = (snapshot_shard_count > 1 -> shards[1] : 0);
    snapshot_record_count = snapshot_record_count + (snapshot_shard_count > 1 -> record_counts[1] : 0);
    expected = live_records
  }
#ifndef DEFECT_SINGLE_COLLECT
  if :: shards[0] != snapshot_version[0] -> goto done :: else fi;
#endif
#ifndef DEFECT_IGNORE_NEW_SHARDS
  if :: shard_count != snapshot_shard_count -> goto done :: else fi;
#endif
#ifdef DEFECT_HEADS_AFTER_SNAPSHOT_VERSION
  first_positions[0] = heads[0];
  first_positions[1] = heads[1];
#endif

  if :: snapshot[1] = 1; remove_dead_records() :: are_records_proven = true fi;
  if :: are_records_proven && IS_COMPLETE :: else -> scan_slot(0); scan_slot(1) fi;
  if
  :: IS_COMPLETE
  :: else ->
     copy_removal_log(0, first_positions[0]);
     copy_removal_log(1, first_positions[1]);
     add_removed_records()
  fi;
  d_step {
    record = (BIT(snapshot[0]) | BIT(snapshot[1])) & ~BIT(0);
    assert((record & ~expected) == 0 && IS_COMPLETE == (record == expected));
#ifdef HAS_RETENTION
    assert(IS_COMPLETE)
#else
    assert(IS_COMPLETE || freed_records != 0)
#endif
  }
done:
  skip
}

init {
  atomic {
    slots[1] = 1;
    record_slots[1] = 1;
    record_counts[0] = INITIAL_RECORD_COUNT;
    live_records = BIT(1);
    run Writer(0);
    run Writer(1);
    run Lister()
  }
}
