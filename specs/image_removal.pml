/*
 * Removal of an attached image, whose name kernels cache without a timeout. A kernel has the name
 * cached only while the name exists, even if its host was declared dead. A host that was never
 * recovered has it cached only while the image's blocks exist. See journal/cache/images.md.
 *
 * verify: -DHOST_COUNT=2 -DREMOVER_COUNT=1
 * verify: -DHOST_COUNT=1 -DREMOVER_COUNT=2
 *
 * A transaction is one step, as transaction.pml justifies.
 */
#ifndef HOST_COUNT
#define HOST_COUNT 1
#define REMOVER_COUNT 1
#endif

/* The blocks of a REVOKED image are free. Its name exists, but a lookup fails. */
mtype = { ATTACHED, REVOKED, REMOVED, LIVE, EXPIRED, FENCED, DEAD, RECOVERED }

mtype image = ATTACHED;
byte mark, mark_count;
bool is_holder[HOST_COUNT]; /* In the image's holder records. */
mtype host_state[HOST_COUNT] = LIVE;
bool has_hazard[HOST_COUNT];
bool was_recovered[HOST_COUNT];

/* Private to a machine. */
byte lookup_count[HOST_COUNT]; /* The daemon's count. */
byte reply_count[HOST_COUNT];  /* Replies that the kernel has not applied. */
byte kernel_count[HOST_COUNT]; /* Applied replies that the kernel has not forgotten. */
byte forget_count[HOST_COUNT]; /* Lookups in queued FORGET requests. */
bool is_cached[HOST_COUNT];

/* The server may execute a host's batches until that host is dead. */
#define IS_CONNECTED(host) (host_state[host] != DEAD && host_state[host] != RECOVERED)

#if defined(DEFECT_IGNORES_EXPIRED_HOSTS)
#define IS_SCANNED(host) (host_state[host] != EXPIRED)
#elif defined(DEFECT_IGNORES_FENCED_HOSTS)
#define IS_SCANNED(host) (host_state[host] != FENCED)
#elif defined(DEFECT_IGNORES_UNRECOVERED_HOSTS)
#define IS_SCANNED(host) (host_state[host] != DEAD)
#else
#define IS_SCANNED(host) true
#endif

inline store_hazard(value) {
  atomic { if :: IS_CONNECTED(host) -> has_hazard[host] = value :: else fi }
}

active [HOST_COUNT] proctype run_daemon() {
  byte host = _pid;
  bool is_found;
end:
  do
  :: lookup_count[host] == 0 && IS_CONNECTED(host) ->
#ifndef DEFECT_VALIDATES_BEFORE_SETTING_SLOT
     store_hazard(true);
#endif
     atomic {
       is_found = image == ATTACHED && IS_CONNECTED(host);
       if :: is_found -> mark = 0 :: else fi
     }
#ifndef DEFECT_OMITS_HOLDER
     /* The host may have been fenced, and may have rejoined, since the previous step. */
     atomic {
#ifndef DEFECT_ADDS_HOLDER_WITHOUT_CHECKING_IMAGE
       is_found = is_found && image == ATTACHED;
#endif
       is_found = is_found && IS_CONNECTED(host);
       if :: is_found -> is_holder[host] = true :: else fi
     }
#endif
     store_hazard(is_found);
     atomic { if :: is_found -> lookup_count[host]++; reply_count[host]++ :: else fi; is_found = false }
  /* A holder answers further lookups without the pool. */
  :: atomic { lookup_count[host] == 1 -> lookup_count[host]++; reply_count[host]++ }
  /* The daemon invalidates the name. */
  :: is_cached[host] = false;
#ifdef DEFECT_RELEASES_SLOT_BEFORE_FORGET
     store_hazard(false)
#endif
  :: atomic {
       forget_count[host] > 0 ->
       lookup_count[host] = lookup_count[host] - forget_count[host];
       forget_count[host] = 0
     }
  :: atomic {
#ifndef DEFECT_REMOVES_HOLDER_BEFORE_FORGET
       lookup_count[host] == 0 &&
#endif
       IS_CONNECTED(host) -> is_holder[host] = false
     }
     if :: lookup_count[host] == 0 -> store_hazard(false) :: else fi
  od
}

/* A kernel keeps running whatever the state of its host. */
active [HOST_COUNT] proctype run_kernel() {
  byte host = _pid - HOST_COUNT;
end:
  do
  :: atomic { reply_count[host] > 0 -> reply_count[host]--; kernel_count[host]++; is_cached[host] = true }
  :: atomic {
       !is_cached[host] && kernel_count[host] > 0 ->
       forget_count[host] = forget_count[host] + kernel_count[host];
       kernel_count[host] = 0
     }
  :: assert(!is_cached[host] || image == ATTACHED ||
            (image == REVOKED && was_recovered[host]))
  od
}

active [HOST_COUNT] proctype monitor_host() {
  byte host = _pid - 2 * HOST_COUNT;
end:
  do
  :: atomic { host_state[host] == LIVE -> host_state[host] = EXPIRED }
  :: atomic { host_state[host] == EXPIRED -> host_state[host] = LIVE }
  :: atomic { host_state[host] == EXPIRED -> host_state[host] = FENCED }
  :: atomic { host_state[host] == FENCED -> host_state[host] = DEAD }
  /* The recovery clears the hazard slot, and leaves the holder. */
  :: atomic {
       host_state[host] == DEAD && !was_recovered[host] ->
       has_hazard[host] = false;
       was_recovered[host] = true;
       host_state[host] = RECOVERED
     }
  /* The next incarnation restores the hazard slot, and does not clear the mark. */
  :: atomic {
       host_state[host] == RECOVERED ->
       has_hazard[host] = lookup_count[host] > 0;
       host_state[host] = LIVE
     }
  od
}

active [REMOVER_COUNT] proctype remove_image() {
  byte expected_mark, host;
end:
  do
  :: atomic {
       image == ATTACHED && mark_count < 2 ->
       if :: mark == 0 -> mark_count++; mark = mark_count :: else fi;
       expected_mark = mark
     }
     do
     :: atomic { host < HOST_COUNT && (!has_hazard[host] || !IS_SCANNED(host)) -> host++ }
     :: atomic { host == HOST_COUNT || (has_hazard[host] && IS_SCANNED(host)) -> break }
     od;
     atomic {
#ifdef DEFECT_OMITS_EVICTION_MARK
       expected_mark = mark;
#endif
       if :: image == ATTACHED && host == HOST_COUNT && mark == expected_mark -> image = REVOKED :: else fi;
       host = 0;
       expected_mark = 0
     }
  /* Without a holder, this is part of the same transaction. */
  :: atomic { image == REVOKED && !is_holder[0] && !is_holder[HOST_COUNT - 1] -> image = REMOVED }
  od
}
