/*
 * The listing of src/fs/listing/snapshot_builder.cc finds only records that existed at its cut, and has
 * them all if it has as many as the cut counts, while writers create, remove and rename, allocate
 * lanes and wrap their retire rings. It finds them all if no ring dropped a record, or if the
 * writers retained every record.
 *
 * verify: -DOPERATION_COUNT=3 -DRING_CAPACITY=1
 * verify: -DOPERATION_COUNT=3 -DRING_CAPACITY=2
 * verify: -DOPERATION_COUNT=3 -DRING_CAPACITY=1 -DHAS_RETENTION
 *
 * A transaction is one step, as transaction.pml justifies. Writer i uses lane i and ring i; lane 1
 * is allocated by its first use. Sets of records are bit masks, and record 0 means none.
 *
 * The listing starts from the snapshot of the initial state, with or without its record. That is
 * the induction step: every attempt leaves a subset of the records of its cut.
 */
#ifndef OPERATION_COUNT
#define OPERATION_COUNT 2 /* In total; at most 5. */
#endif
#ifndef RING_CAPACITY
#define RING_CAPACITY 1
#endif
#define WRITER_COUNT 2
#define SLOT_COUNT 2
#define RECORD_COUNT 8
#define BIT(record) (1 << (record))

/* An event is a lane and the version that the change gave to it. */
#define EVENT(lane, version) ((lane) * 16 + (version))
#define IS_AT_OR_BEFORE_CUT(event) ((event) % 16 <= cut[(event) / 16])
#define RING_INDEX(ring, position) ((ring) * RING_CAPACITY + (position) % RING_CAPACITY)
#define INITIAL_RECORD_COUNT 1
#define IS_COMPLETE ((snapshot[0] != 0) + (snapshot[1] != 0) == cut_record_count)

byte slots[SLOT_COUNT];
byte births[RECORD_COUNT], record_slots[RECORD_COUNT];
byte lanes[WRITER_COUNT];
short record_counts[WRITER_COUNT];
byte lane_count = 1;
byte heads[WRITER_COUNT], tails[WRITER_COUNT];
byte ring_records[WRITER_COUNT * RING_CAPACITY], ring_deaths[WRITER_COUNT * RING_CAPACITY];
byte retained_deaths[RECORD_COUNT]; /* 0 for a record that is in no retention tree. */
byte next_record = 2, operation_count;

/* Ghost state. */
byte live_records, freed_records;

inline release_oldest(ring) {
  freed_records = freed_records | BIT(ring_records[RING_INDEX(ring, tails[ring])]);
  tails[ring]++
}

inline remove_entry(writer, slot) {
  if :: heads[writer] - tails[writer] == RING_CAPACITY -> release_oldest(writer) :: else fi;
  ring_records[RING_INDEX(writer, heads[writer])] = slots[slot];
  ring_deaths[RING_INDEX(writer, heads[writer])] = event;
#ifdef HAS_RETENTION
  retained_deaths[slots[slot]] = event;
#endif
  heads[writer]++;
  lanes[writer]++;
  record_counts[writer]--;
  live_records = live_records & ~BIT(slots[slot]);
  slots[slot] = 0
}

inline insert_entry(writer, slot) {
  slots[slot] = next_record;
  births[next_record] = event;
  record_slots[next_record] = slot;
  lanes[writer]++;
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
       event = EVENT(writer, lanes[writer] + 1);
       if :: writer == lane_count -> lane_count++ :: else fi;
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

/* Adds the records of `ring` from `first_position` on to `earlier_deaths` or `later_deaths`. */
inline copy_ring(ring, first_position) {
  d_step {
    position = (first_position > tails[ring] -> first_position : tails[ring]);
    start_position = position;
    end_position = heads[ring]
  }
  do
  :: position == end_position -> break
  :: else ->
     d_step {
       record = ring_records[RING_INDEX(ring, position)];
       copied_records[position - start_position] = record;
       copied_deaths[position - start_position] = ring_deaths[RING_INDEX(ring, position)];
       is_garbage[position - start_position] = position + RING_CAPACITY < heads[ring]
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
       :: position < tails[ring]
#endif
       :: else ->
          assert(!is_garbage[position - start_position]);
          if
          :: IS_AT_OR_BEFORE_CUT(copied_deaths[position - start_position]) ->
             earlier_deaths = earlier_deaths | BIT(record);
             earlier_death_count++
          :: else -> later_deaths = later_deaths | BIT(record)
          fi
       fi;
       is_garbage[position - start_position] = false;
       copied_records[position - start_position] = 0;
       copied_deaths[position - start_position] = 0
    od;
    position = 0; start_position = 0; end_position = 0; record = 0
  }
}

/* The previous cut has version 0 in each lane, and its rings were empty. */
inline remove_dead_records() {
  copy_ring(0, 0);
  copy_ring(1, 0);
  d_step {
#ifdef DEFECT_NO_DEATH_COUNT
    are_records_proven = true;
#else
    are_records_proven =
        2 * earlier_death_count == cut[0] + cut[1] - (cut_record_count - INITIAL_RECORD_COUNT);
#endif
    snapshot[1] = (are_records_proven && (earlier_deaths & BIT(1)) != 0 -> 0 : snapshot[1]);
    earlier_deaths = 0; earlier_death_count = 0; later_deaths = 0
  }
}

inline add_record() {
  if
#ifndef DEFECT_NO_BIRTH_FILTER
  :: !IS_AT_OR_BEFORE_CUT(births[record])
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
#ifdef DEFECT_NO_DEATH_FILTER
    later_deaths = later_deaths | earlier_deaths;
#endif
    for (record : 1 .. RECORD_COUNT - 1) {
      if
      :: (later_deaths & BIT(record)) != 0 || !IS_AT_OR_BEFORE_CUT(retained_deaths[record]) ->
         add_record()
      :: else
      fi
    }
  }
}

/* A repeated collect is the same as a listing that starts later, which the search also covers. */
proctype Lister() {
  byte first_positions[WRITER_COUNT], cut[WRITER_COUNT], cut_lane_count;
  short cut_record_count;
  byte snapshot[SLOT_COUNT], copied_records[RING_CAPACITY], copied_deaths[RING_CAPACITY];
  byte record, position, start_position, end_position, expected;
  byte earlier_deaths, earlier_death_count, later_deaths;
  bool are_records_proven, is_garbage[RING_CAPACITY];

#ifndef DEFECT_HEADS_AFTER_CUT
  first_positions[0] = heads[0];
  first_positions[1] = heads[1];
#endif
  cut_lane_count = lane_count;
  d_step { cut[0] = lanes[0]; cut_record_count = record_counts[0] }
  d_step {
    cut[1] = (cut_lane_count > 1 -> lanes[1] : 0);
    cut_record_count = cut_record_count + (cut_lane_count > 1 -> record_counts[1] : 0);
    expected = live_records
  }
#ifndef DEFECT_SINGLE_COLLECT
  if :: lanes[0] != cut[0] -> goto done :: else fi;
#endif
#ifndef DEFECT_IGNORE_NEW_LANES
  if :: lane_count != cut_lane_count -> goto done :: else fi;
#endif
#ifdef DEFECT_HEADS_AFTER_CUT
  first_positions[0] = heads[0];
  first_positions[1] = heads[1];
#endif

  if :: snapshot[1] = 1; remove_dead_records() :: are_records_proven = true fi;
  if :: are_records_proven && IS_COMPLETE :: else -> scan_slot(0); scan_slot(1) fi;
  if
  :: IS_COMPLETE
  :: else ->
     copy_ring(0, first_positions[0]);
     copy_ring(1, first_positions[1]);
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
