/*
 * Hazard slots (R9): an open inode is not freed while its host is live, and a host that was expired
 * regains that protection for every inode that still exists.
 *
 * verify: -DRECLAIMER_COUNT=2
 *
 * A transaction is one step, as transaction.pml justifies. The opener's plain store passes through a
 * store buffer, as under x86-TSO.
 */
#ifndef RECLAIMER_COUNT
#define RECLAIMER_COUNT 1
#endif

mtype = { LINKED, ORPHAN, FREED, LIVE, EXPIRED }

mtype entry = LINKED;
byte entry_transaction_id;
mtype host = LIVE;
bool is_in_slot;   /* The hazard slot holds the inode number. */
bool is_slot_used; /* The used count covers the slot. */

/* Private to the host. */
bool has_buffered_store;
bool is_opening, is_open, is_reviving;

active proctype StoreBuffer() {
end:
  d_step { has_buffered_store -> is_in_slot = true; has_buffered_store = false }
}

inline load_entry() { atomic { state = entry; transaction_id = entry_transaction_id } }

/* The no-op changes the transaction ID, which fails every reclaimer that scanned the slots earlier. */
inline protect_inode() {
  do
  :: load_entry();
     if
#ifndef DEFECT_NO_NOOP
     :: state == ORPHAN ->
        atomic {
          if
          :: entry_transaction_id == transaction_id -> entry_transaction_id++; break
          :: else
          fi
        }
#endif
     :: else -> break
     fi
  od
}

active proctype Opener() {
  mtype state;
  byte transaction_id;
  load_entry();
#ifndef DEFECT_LATE_HAZARD_COUNT
  is_slot_used = true; /* By CAS. */
#endif
  d_step { is_opening = true; has_buffered_store = true }
#ifndef DEFECT_NO_FENCE
  !has_buffered_store;
#endif
#ifndef DEFECT_NO_RELOAD
  protect_inode();
#endif
  atomic { is_open = state != FREED; is_opening = false }
#ifdef DEFECT_LATE_HAZARD_COUNT
  is_slot_used = true
#endif
}

active proctype Unlinker() {
  d_step { entry = ORPHAN; entry_transaction_id++ }
}

/* Expiry can happen at any time, since no safety property depends on the lease. */
active proctype Observer() {
  host = EXPIRED;
end:
  atomic { host == LIVE -> host = EXPIRED }
}

active proctype Maintenance() {
  mtype state;
  byte transaction_id;
end:
  do
  :: atomic { host == EXPIRED -> is_reviving = true;
#ifdef DEFECT_PROTECT_BEFORE_REVIVAL
       skip
#else
       host = LIVE
#endif
     }
     if
#ifdef DEFECT_SKIP_OPENS_IN_FLIGHT
     :: is_open -> protect_inode()
#else
     :: is_open || is_opening -> protect_inode()
#endif
     :: else
     fi;
     atomic {
#ifdef DEFECT_PROTECT_BEFORE_REVIVAL
       host = LIVE;
#endif
       is_reviving = false
     }
  od
}

inline scan_hazard_slots() {
#ifndef DEFECT_CACHED_HOST_RECORD
  host_state = host;
#endif
  is_held = false;
  if
  :: host_state == LIVE -> if :: is_slot_used -> is_held = is_in_slot :: else fi
  :: else
  fi
}

active [RECLAIMER_COUNT] proctype Reclaimer() {
  mtype state, host_state;
  byte transaction_id;
  bool is_held;
#ifdef DEFECT_CACHED_HOST_RECORD
  host_state = host;
#endif
#ifdef DEFECT_SCAN_BEFORE_ENTRY
  scan_hazard_slots();
  load_entry();
#else
  load_entry();
  scan_hazard_slots();
#endif
  d_step {
    if
    :: state == ORPHAN && !is_held && entry_transaction_id == transaction_id ->
       assert(!(is_open && host == LIVE && !is_reviving));
       entry = FREED;
       entry_transaction_id++
    :: else
    fi
  }
}
