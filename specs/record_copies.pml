/*
 * The copy of a host record in another partition, in src/host/host_table.cc. Anybody may update
 * it, and may pause or die at any point. The copy never returns to an earlier state, is live once a
 * renewal has finished, and stops the stores of a fenced host in its partition.
 *
 * verify:
 *
 * recovery.pml covers the record in the home partition. Each partition's copy is independent of the
 * others, so one suffices. A version stands for the transaction ID of a word (R1).
 */
#define OBSERVER_COUNT 2

mtype = { LIVE, EXPIRED, FENCED, DEAD }

mtype state = LIVE;
byte version;

mtype copy_state = LIVE;
byte copy_version;
byte copied_version; /* Of the record from which the copy was made. */

bool is_connected = true; /* The host, to the copy's partition. */

/* Whoever skips a step at this point has died. */
inline continue_or_die() { if :: skip :: goto stop fi }

inline copy_record() {
  do
  ::
#ifdef DEFECT_RECORD_IS_LOADED_FIRST
     d_step { loaded_state = state; loaded_version = version };
     expected_version = copy_version;
#else
     d_step { expected_version = copy_version; expected_state = copy_state };
     d_step { loaded_state = state; loaded_version = version };
#endif
#ifdef DEFECT_EQUAL_COPY_IS_NOT_WRITTEN
     if :: expected_state == loaded_state -> break :: else fi;
#endif
     continue_or_die();
     atomic {
       if
       :: copy_version == expected_version ->
          assert(loaded_version >= copied_version);
          copy_state = loaded_state; copied_version = loaded_version; copy_version++;
          break
       :: else
       fi
     }
  od
}

#define LOCALS mtype loaded_state, expected_state; byte loaded_version, expected_version

active proctype Host() {
  LOCALS;
  byte renewed_version, step_count;
  do
  :: atomic { step_count < 3 && state == EXPIRED ->
       step_count++; state = LIVE; version++; renewed_version = version };
     copy_record();
     /* The host now protects its open files again, which needs a live copy from here on. */
     do
     :: assert(version != renewed_version || copy_state == LIVE)
     :: break
     od
  :: atomic { step_count < 3 && !is_connected -> step_count++; is_connected = true };
     if :: copy_state == LIVE || copy_state == EXPIRED :: else -> is_connected = false; break fi
  :: atomic { is_connected -> assert(state != DEAD) } /* A store. */
  :: break
  od;
stop:
  skip
}

active [OBSERVER_COUNT] proctype Observer() {
  LOCALS;
  if
  :: atomic { state == LIVE -> state = EXPIRED; version++ }; copy_record()
  :: state == EXPIRED && copy_state == LIVE -> copy_record() /* Monitor::check_record_copies() */
  :: skip
  fi;
  if
  :: atomic { state == LIVE || state == EXPIRED -> state = FENCED; version++ }; continue_or_die()
  :: state == FENCED
  :: goto stop
  fi;
#ifndef DEFECT_REVOCATION_PRECEDES_COPY
  copy_record();
#endif
  is_connected = false;
  atomic { if :: state == FENCED -> state = DEAD; version++ :: else fi };
stop:
  skip
}
