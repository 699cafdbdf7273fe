/*
 * The life cycle of a host record in src/host (R10, R11): a plain store lands only while its host
 * owns the record, whoever pauses or dies at whatever point.
 *
 * verify: -DIS_REMOTE=0
 * verify: -DIS_REMOTE=1
 *
 * A recoverer joins as the next owner of the record and leaves again, so each Host process stands for
 * a mount or a recoverer. transaction.pml covers the recovery of the previous owner's descriptor.
 * Incarnation i is process i.
 */
#ifdef DEFECT_INCARNATION_NOT_COMPARED
#define IS_REMOTE 0 /* Fencing the wrong remote host would be safe. */
#endif
#ifndef IS_REMOTE
#define IS_REMOTE 1
#endif
#define HOST_COUNT 3

mtype = { FREE, LIVE, EXPIRED, FENCED, DEAD }

mtype state = FREE;
byte owner;

bool is_gone[HOST_COUNT];        /* The liveness lock can be taken. */
bool is_connected[HOST_COUNT];
bool has_store_in_flight[HOST_COUNT]; /* Sent, and not yet executed by the server. */

#define IS_JOINED_AS(host) (owner == host && (state == LIVE || state == EXPIRED))

inline execute_store(host) { assert(owner == host && state != FREE && state != DEAD) }

/* Registers the incarnation with the server, and only then loads the record. */
inline connect() {
#ifdef DEFECT_CHECK_BEFORE_REGISTRATION
  if :: IS_JOINED_AS(_pid) :: else -> goto stop fi;
  is_connected[_pid] = true
#else
  is_connected[_pid] = true;
#ifndef DEFECT_NO_RECORD_CHECK_ON_CONNECT
  if :: IS_JOINED_AS(_pid) :: else -> goto stop fi
#endif
#endif
}

#ifdef DEFECT_CLAIM_FENCED_RECORD
#define IS_AVAILABLE (state == FREE || state == DEAD || state == FENCED)
#else
#define IS_AVAILABLE (state == FREE || state == DEAD)
#endif

active [HOST_COUNT] proctype Host() {
end_claim:
  d_step { IS_AVAILABLE -> state = LIVE; owner = _pid }
  do
#if IS_REMOTE
  :: !is_connected[_pid] -> connect()
  :: d_step { is_connected[_pid] -> has_store_in_flight[_pid] = true }
#else
  :: execute_store(_pid)
#endif
  :: d_step { owner == _pid && state == EXPIRED -> state = LIVE }
  :: atomic { /* Leaves. */
#ifdef DEFECT_LEAVE_WITH_STORE_IN_FLIGHT
       IS_JOINED_AS(_pid) ->
#else
       IS_JOINED_AS(_pid) && !has_store_in_flight[_pid] ->
#endif
       state = FREE;
       break
     }
  :: break /* Dies. */
  od;
stop:
  is_gone[_pid] = true
}

#if IS_REMOTE
active proctype Server() {
  byte host;
  do
  :: atomic {
       select (host : 0 .. HOST_COUNT - 1);
       if
       :: has_store_in_flight[host] -> execute_store(host); has_store_in_flight[host] = false
       :: else
       fi;
       host = 0
     }
  od
}
#endif

#ifdef DEFECT_INCARNATION_NOT_COMPARED
#define IS_DECLARABLE (state == LIVE || state == EXPIRED)
#else
#define IS_DECLARABLE IS_JOINED_AS(host)
#endif

inline revoke_incarnation() {
#ifndef DEFECT_NO_REVOCATION
  d_step { is_connected[host] = false; has_store_in_flight[host] = false }
#else
  skip
#endif
}

inline declare_dead() {
#if IS_REMOTE && defined(DEFECT_REVOKE_BEFORE_FENCE)
  revoke_incarnation();
#endif
#if IS_REMOTE && !defined(DEFECT_REVOKE_BEFORE_FENCE) && !defined(DEFECT_DEAD_ON_EXPIRY)
  d_step { if :: IS_DECLARABLE -> state = FENCED :: else fi }
  if
  :: owner == host && state == FENCED ->
     revoke_incarnation();
     d_step { if :: owner == host && state == FENCED -> state = DEAD :: else fi }
  :: else
  fi
#else
  d_step { if :: IS_DECLARABLE -> state = DEAD :: else fi }
#endif
}

/* Each step depends only on the record, so any observer continues the work of another. */
active [2] proctype Observer() {
  byte host;
end:
  do
  :: d_step { state == LIVE -> state = EXPIRED }
  :: atomic { state != FREE && state != DEAD -> host = owner }
     if
     /* Revoking a remote host is safe without any evidence. */
     :: IS_REMOTE || is_gone[host] -> declare_dead()
     :: else
     fi
  od
}
