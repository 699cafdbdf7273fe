/*
 * One replicated member of src/server/replication: no reply is stale or is lost later, at most one
 * primary is sole, both files stay current during a resumption, and a primary serves again when the
 * faults have ended. The rules are those of
 * docs/internals/replication.md, and the inlines have the names of the C++ functions.
 *
 * verify: -DMAX_FAULTS=2
 * verify: -DMAX_FAULTS=3 -DMAX_REQUESTS=1
 * verify: -DMAX_HANDOVERS=2 -DMAX_REQUESTS=1
 * verify: -DMAX_FAULTS=3 -DMAX_REQUESTS=0 -DMAX_JOINS=2
 * verify: -DMAX_REQUESTS=1 -DMAX_HANDOVERS=1 -DHAS_CHECKSUMS
 * verify: -DSERVER_COUNT=3 -DMAX_REQUESTS=1
 *
 * Any step may be delayed without bound, which covers pauses and partitions. A fault is a restart of
 * a server or an arbiter, or the timeout of a log whose other end is open. The pool is one word, in
 * which each write sets its own bit; the batch count is logged like that word. A welcome and a
 * revocation are held like a read. Chunk hashes and the hosts' search for the primary are omitted.
 */
#if defined(DEFECT_MOVE_RETIRES_BACKUP_FIRST) || defined(DEFECT_MOVE_WAITS_FOR_ONE_BACKUP) || \
    defined(DEFECT_MOVE_KEEPS_LOG_ID) || defined(DEFECT_MOVE_ROUTES_RESULTS)
#define SERVER_COUNT 3
#define MAX_FAULTS 1
#define MAX_REQUESTS 1
#elif defined(DEFECT_MOVE_IS_NOT_RESUMED)
#define SERVER_COUNT 3
#define MAX_REQUESTS 0
#elif defined(DEFECT_HANDOVER_CLAIMS_TICKET) || defined(DEFECT_HANDOVER_MAKES_SOLE)
#define MAX_HANDOVERS 1
#define MAX_REQUESTS 0
#elif defined(DEFECT_STALE_STATUS_IS_USED) || defined(DEFECT_STALE_LOG_IS_ACCEPTED)
#define MAX_JOINS 2
#define MAX_FAULTS 3
#define MAX_REQUESTS 0
#elif defined(DEFECT_RESTART_IGNORES_TERM) || defined(DEFECT_RESTART_DOES_NOT_AWAIT_PARTNER) || \
    defined(DEFECT_STAGING_KEEPS_TERM)
#define MAX_FAULTS 3
#define MAX_REQUESTS 1
#define MAX_JOINS 0
#endif
#ifndef SERVER_COUNT
#define SERVER_COUNT 2 /* A third server is the target of a move. */
#endif
#ifndef MAX_FAULTS
#define MAX_FAULTS 2
#endif
#ifndef MAX_REQUESTS
#define MAX_REQUESTS 2
#endif
#ifndef MAX_JOINS
#define MAX_JOINS 1
#endif
#ifndef MAX_HANDOVERS
#define MAX_HANDOVERS 0
#endif
#define MAX_TICKETS 2
#define NOBODY SERVER_COUNT /* An index of `servers`, whose element is unused. */

mtype = { UNASSIGNED, JOINING, BACKUP, CANDIDATE, PRIMARY, SUSPENDED, /* Roles. */
          INCOMPLETE, BACKUP_FILE, PAIRED, SOLE,                      /* File states. */
          BEGIN, HANDOVER_BEGIN, EFFECT, BARRIER, TICKET, HANDOVER_END, MOVE_END, /* Records. */
          STAGED_BEGIN, STAGING_END, COPY_END,
          HELD, LOGGED, CLEAN, QUERIED };                             /* Replies. */

typedef File {
  mtype state = INCOMPLETE;
  byte term;
  byte log_id;
  byte partner = NOBODY;
  byte word;
  bool is_unverified;          /* Its process was killed while it changed the content checksum. */
};
typedef Server {
  mtype role = UNASSIGNED;
  byte ticket_mask;            /* The tickets that this process must win. */
  bool is_claiming;
  bool has_proof;              /* A status that allows it to serve is in flight. */
  byte stale_log_id;           /* Of a replaced log, whose BEGIN is in flight. */
  bool is_staging;
  byte staged_word;            /* The word after the staged records. */
  /* Of a primary. */
  byte backup = NOBODY;
  byte target = NOBODY;        /* Of its join. */
  bool needs_copy;
  bool has_two_backups;
  bool is_retiring_backup;
  bool awaits_partner;
  bool awaits_copy;            /* Of the staged join of a resumption. */
  bool has_copy_end;           /* In the log of its join. */
  bool is_guarded;             /* History: it has resumed beside a current file, and that join is open. */
};
/* The latest log to a server. */
typedef Log {
  byte sender = NOBODY;        /* NOBODY once the sender has closed it. */
  byte id;
  byte acknowledged_ticket;
  byte acknowledged_word;
  bool has_acknowledged_copy_end;
};
typedef Reply {
  mtype kind;                  /* 0 if this element is unused. */
  byte server;                 /* The primary if HELD, and otherwise the backup. */
  byte log_id;                 /* Of its route. */
  byte word;
  byte required_word;          /* What hosts had seen when the call began. */
  byte acknowledged_mask;      /* The servers that have acknowledged it. */
  bool needs_append;
};

File files[SERVER_COUNT + 1], old_file;
Server servers[SERVER_COUNT + 1];
Log logs[SERVER_COUNT + 1];
/* By receiver: the kind, a value, and the number of requests or the term. */
chan records[SERVER_COUNT + 1] = [MAX_REQUESTS + MAX_TICKETS + 4] of { mtype, byte, byte };
Reply replies[2];
byte ticket_winners[MAX_TICKETS + 1] = NOBODY;
byte lost_ticket_mask;         /* Their arbiter has restarted. */
byte ticket_count = 1, log_count = 1, request_count, join_count, handover_count, fault_count;
byte old_file_owner = NOBODY;
byte copied_word = 255;

/* History variables, which no server reads. */
byte seen_word;
bool has_lost_file, have_faults_ended;

hidden byte loop_index, value, count;
hidden mtype kind;

#define is_sole(s) (servers[s].role == PRIMARY && files[s].state == SOLE)
#define is_serving(s) (servers[s].role == PRIMARY && !servers[s].is_claiming)
#define is_receiving(s) (servers[s].role == JOINING || servers[s].role == BACKUP)
#define can_accept_log(s) \
  (servers[s].role == UNASSIGNED || servers[s].role == SUSPENDED || servers[s].is_claiming)
#define has_ticket(s, t) ((servers[s].ticket_mask & (1 << (t))) != 0)
#define get_latest_ticket(s) (has_ticket(s, 2) -> 2 : 1)
#define has_join_begin(r) (records[r] ? [BEGIN, _, _] || records[r] ? [STAGED_BEGIN, _, _])
#define has_begin(r) (has_join_begin(r) || records[r] ? [HANDOVER_BEGIN, _, _])
#define is_log_open(s, r) \
  (logs[r].sender == s && (has_begin(r) || (is_receiving(r) && files[r].log_id == logs[r].id)))
#define has_seen_writes(s) ((files[s].word & seen_word) == seen_word)
#define may_fail (fault_count < MAX_FAULTS && !have_faults_ended)

inline clear_records(r) {
  do
  :: len(records[r]) > 0 -> records[r] ? _, _, _
  :: else -> break
  od;
  skip
}

#define append_record(r, record_kind, record_value, record_count) \
  if :: is_log_open(s, r) -> records[r] ! record_kind, record_value, record_count :: else fi

inline close_log(r) {
  if
  :: logs[r].sender == s ->
     logs[r].sender = NOBODY; logs[r].acknowledged_ticket = 0; logs[r].acknowledged_word = 0;
     logs[r].has_acknowledged_copy_end = false
  :: else
  fi;
  r = NOBODY
}

inline open_log(r, begin_kind, new_log_id) {
  servers[r].stale_log_id = (has_join_begin(r) -> logs[r].id : servers[r].stale_log_id);
  clear_records(r);
  logs[r].sender = s; logs[r].id = new_log_id;
  logs[r].acknowledged_ticket = 0; logs[r].acknowledged_word = 0;
  logs[r].has_acknowledged_copy_end = false;
  records[r] ! begin_kind, s, files[s].term
}

#ifdef DEFECT_JOIN_IS_NOT_STAGED
#define can_stage(r) false
#else
#define can_stage(r) (is_sole(s) && files[s].partner == r && files[r].state != INCOMPLETE)
#endif

inline end_join() {
  servers[s].needs_copy = false; servers[s].awaits_copy = false; servers[s].has_copy_end = false;
  servers[s].is_guarded = false
}

inline begin_join(r) {
  log_count++; kind = (can_stage(r) -> STAGED_BEGIN : BEGIN); open_log(r, kind, 10 * log_count);
  servers[s].target = r; servers[s].needs_copy = true
}

inline clear_reply(i) {
  replies[i].kind = 0; replies[i].server = 0; replies[i].log_id = 0; replies[i].word = 0;
  replies[i].required_word = 0; replies[i].acknowledged_mask = 0; replies[i].needs_append = false
}

/* The new state ID makes every status and BEGIN in flight obsolete. */
inline set_role(new_role) {
  servers[s].role = new_role; servers[s].is_retiring_backup = false;
  servers[s].is_staging = false; servers[s].staged_word = 0;
#ifndef DEFECT_STALE_STATUS_IS_USED
  servers[s].has_proof = false;
#endif
#ifndef DEFECT_STALE_LOG_IS_ACCEPTED
  servers[s].stale_log_id = 0;
#endif
  if
#ifdef DEFECT_CANDIDATE_KEEPS_LOG
  :: !is_receiving(s) && !(new_role != UNASSIGNED && records[s] ? [EFFECT, _, _]) -> clear_records(s)
#else
  :: !is_receiving(s) -> clear_records(s)
#endif
  :: else
  fi
}

inline clear_tickets() { servers[s].ticket_mask = 0; servers[s].is_claiming = false }

inline end_run() {
  close_log(servers[s].backup); close_log(servers[s].target);
  end_join(); servers[s].has_two_backups = false;
  servers[s].awaits_partner = false;
  for (loop_index : 0 .. 1) {
    if
    :: replies[loop_index].kind == HELD && replies[loop_index].server == s -> clear_reply(loop_index)
    :: else
    fi
  }
  skip
}

inline withdraw_replica() { end_run(); clear_tickets(); set_role(UNASSIGNED) }

#define store_record(new_state, new_term, new_log_id, new_partner) \
  files[s].state = new_state; files[s].term = new_term; \
  files[s].log_id = new_log_id; files[s].partner = new_partner; files[s].is_unverified = false

inline become_sole() {
  store_record(SOLE, files[s].term + 2, 0,
               (servers[s].target != NOBODY -> servers[s].target : files[s].partner));
  clear_tickets(); set_role(PRIMARY);
  assert(is_sole(0) + is_sole(1) + is_sole(2) == 1);
  assert(has_seen_writes(s))
}

inline adopt_join_target() {
  close_log(servers[s].backup);
  servers[s].backup = servers[s].target; servers[s].target = NOBODY; end_join();
  servers[s].has_two_backups = false; servers[s].is_retiring_backup = false;
  store_record(PAIRED, files[s].term, logs[servers[s].backup].id, servers[s].backup)
}

/* Rules 1 to 3 and 16. */
#define can_execute(s) \
  (servers[s].role == PRIMARY && request_count < MAX_REQUESTS && !have_faults_ended)
#ifdef DEFECT_MOVE_ROUTES_RESULTS
#define can_route(s) (logs[servers[s].backup].sender == s)
#else
#define can_route(s) (logs[servers[s].backup].sender == s && !servers[s].has_two_backups)
#endif
#ifdef DEFECT_UNACKNOWLEDGED_READ_IS_CLEAN
#define is_clean(s) can_route(s)
#else
#define is_clean(s) (can_route(s) && logs[servers[s].backup].acknowledged_word == files[s].word)
#endif
#ifdef DEFECT_ANY_ROLE_IS_CURRENT
#define is_current(r, id) true
#else
#define is_current(r, id) (servers[r].role == BACKUP && files[r].log_id == id)
#endif

inline begin_call(reply_kind) {
  replies[request_count].kind = reply_kind;
  replies[request_count].server = (reply_kind == HELD -> s : servers[s].backup);
  replies[request_count].log_id = (reply_kind == HELD -> 0 : logs[servers[s].backup].id);
  replies[request_count].word = files[s].word;
  replies[request_count].required_word = seen_word;
  request_count++
}

inline append_effects(effect_kind, effect_word) {
  append_record(servers[s].target, effect_kind, effect_word, request_count);
  append_record(servers[s].backup, effect_kind, effect_word, request_count)
}

inline execute_batch(reply_kind, is_write) {
  files[s].word = files[s].word | (is_write << request_count);
  begin_call(reply_kind);
#ifdef DEFECT_LOG_IS_OUTSIDE_MUTEX
  replies[request_count - 1].needs_append = true;
#else
  kind = (is_write -> EFFECT : BARRIER); append_effects(kind, is_write * files[s].word);
#endif
#ifdef DEFECT_READ_IS_NOT_HELD
  replies[request_count - 1].acknowledged_mask = (is_write -> 0 : 7);
#endif
#ifdef DEFECT_WRITE_IS_NOT_HELD
  replies[request_count - 1].acknowledged_mask = (is_write -> 7 : 0);
#endif
}

inline complete_call(i) {
  assert((replies[i].word & replies[i].required_word) == replies[i].required_word);
  assert((replies[i].word | seen_word) == seen_word ||
         (replies[i].word | seen_word) == replies[i].word);
  seen_word = seen_word | replies[i].word;
  clear_reply(i)
}

#define has_acknowledged(i, r) ((replies[i].acknowledged_mask & (1 << (r))) != 0)
#ifdef DEFECT_MOVE_WAITS_FOR_ONE_BACKUP
#define waits_for_target(i) false
#else
#define waits_for_target(i) (servers[s].has_two_backups && !has_acknowledged(i, servers[s].target))
#endif
/* Rules 27 and 28. */
#if defined(DEFECT_STAGED_COPY_IS_NOT_AWAITED)
#define waits_for_copy(i) (servers[s].has_copy_end && !has_acknowledged(i, servers[s].target))
#elif defined(DEFECT_ENDED_COPY_IS_NOT_AWAITED)
#define waits_for_copy(i) servers[s].awaits_copy
#else
#define waits_for_copy(i) \
  (servers[s].awaits_copy || (servers[s].has_copy_end && !has_acknowledged(i, servers[s].target)))
#endif
#define is_file_current(r) (files[r].state != INCOMPLETE && has_seen_writes(r))
#define assert_guard(p) assert(!servers[p].is_guarded || has_lost_file || is_file_current(servers[p].target))
#define is_released(i) (replies[i].kind == HELD && !replies[i].needs_append && \
  (is_sole(s) -> !servers[s].awaits_partner && !waits_for_copy(i) \
               : has_acknowledged(i, servers[s].backup) && !waits_for_target(i)))
#define is_confirmed(i) ((replies[i].kind == LOGGED && has_acknowledged(i, s)) || \
  (replies[i].kind == CLEAN && is_current(s, replies[i].log_id)))
#define REPLY_STEPS(i) \
  :: d_step { replies[i].server == s && (is_released(i) || is_confirmed(i)) -> \
       complete_call(i); assert_guard(s) } \
  :: d_step { replies[i].kind == QUERIED && is_clean(s) && \
       replies[i].log_id == logs[servers[s].backup].id -> \
       replies[i].word = files[s].word; complete_call(i) }

inline acknowledge_requests() {
  for (loop_index : 0 .. 1) {
    if
    :: loop_index < count && ((replies[loop_index].kind == HELD && replies[loop_index].server == logs[s].sender) ||
         (replies[loop_index].kind == LOGGED && replies[loop_index].log_id == logs[s].id)) ->
       replies[loop_index].acknowledged_mask = replies[loop_index].acknowledged_mask | (1 << s)
    :: else
    fi
  }
  logs[s].acknowledged_word = (logs[s].sender != NOBODY -> files[s].word : 0)
}

/* Rule 5. */
inline close_received_log() {
  if
  :: servers[s].role == JOINING -> withdraw_replica()
  :: else -> set_role(CANDIDATE); servers[s].is_claiming = true
  fi
}

/* Rule 17. */
inline accept_handover() {
#if defined(DEFECT_HANDOVER_CLAIMS_TICKET)
  close_received_log()
#elif defined(DEFECT_HANDOVER_MAKES_SOLE)
  become_sole()
#else
  set_role(PRIMARY); files[s].term++;
  servers[s].backup = files[s].partner;
  store_record(PAIRED, files[s].term, files[s].log_id + 1, files[s].partner);
  if
  :: servers[servers[s].backup].role == SUSPENDED && !servers[servers[s].backup].is_claiming ->
     open_log(servers[s].backup, HANDOVER_BEGIN, files[s].log_id);
     records[servers[s].backup] ! TICKET, get_latest_ticket(s), files[s].term
  :: else
  fi
#endif
}

inline accept_log(new_log_id) {
  end_run(); clear_tickets(); set_role(JOINING); store_record(INCOMPLETE, count, new_log_id, value)
}

inline apply_record() {
  records[s] ? kind, value, count;
  if
  :: kind == BEGIN -> accept_log(logs[s].id); servers[logs[s].sender].awaits_partner = false
  :: kind == STAGED_BEGIN ->
     end_run(); clear_tickets(); set_role(JOINING);
#ifndef DEFECT_STAGING_KEEPS_TERM
     files[s].term = (files[s].term + 2 > count -> files[s].term : count - 2);
#endif
     store_record(BACKUP_FILE, files[s].term, logs[s].id, value);
     servers[s].is_staging = true; servers[s].staged_word = files[s].word;
     servers[logs[s].sender].awaits_partner = false
  :: kind == STAGING_END || kind == COPY_END ->
     files[s].word = (servers[s].is_staging -> servers[s].staged_word : files[s].word);
     servers[s].is_staging = false; servers[s].staged_word = 0;
     files[s].state = (kind == COPY_END -> BACKUP_FILE : INCOMPLETE); files[s].term = count;
     servers[logs[s].sender].awaits_copy = false;
     logs[s].has_acknowledged_copy_end = (kind == COPY_END && logs[s].sender != NOBODY)
  :: kind == HANDOVER_BEGIN && servers[s].is_claiming -> clear_records(s)
  :: kind == HANDOVER_BEGIN && !servers[s].is_claiming ->
     set_role(BACKUP); store_record(BACKUP_FILE, count, logs[s].id, value)
  :: kind == EFFECT || kind == BARRIER ->
     if
     :: kind == EFFECT && servers[s].is_staging -> servers[s].staged_word = value
     :: kind == EFFECT && !servers[s].is_staging -> files[s].word = value
     :: else
     fi;
     acknowledge_requests();
     assert(!is_sole(s) || has_seen_writes(s))
  :: kind == TICKET ->
     servers[s].role = BACKUP; servers[s].ticket_mask = 1 << value;
     files[s].state = BACKUP_FILE; files[s].term = count;
     logs[s].acknowledged_ticket = (logs[s].sender != NOBODY -> value : 0)
  :: kind == HANDOVER_END -> accept_handover()
  :: kind == MOVE_END -> withdraw_replica()
  fi;
  assert_guard(logs[s].sender)
}

inline close_sent_log(r) {
  if
  :: servers[s].awaits_partner -> withdraw_replica()
  :: else ->
     value = (r == servers[s].backup || servers[s].has_two_backups);
     if
     :: r == servers[s].target || servers[s].has_two_backups ->
        close_log(servers[s].target); end_join()
     :: else
     fi;
     if
     :: value -> close_log(servers[s].backup); servers[s].is_claiming = true
     :: else
     fi
  fi;
  servers[s].has_two_backups = false
}

/* Rules 4, 6 and 7. The claimant receives the result later, or never. */
#ifdef DEFECT_ARBITER_IGNORES_RUN
#define is_ticket_valid(t) true
#else
#define is_ticket_valid(t) ((lost_ticket_mask & (1 << t)) == 0)
#endif
#ifdef DEFECT_TICKET_IS_NOT_CLAIMED
#define has_won(t) true
#else
#define has_won(t) (ticket_winners[t] == s)
#endif
#define is_claiming_ticket(t) (servers[s].is_claiming && has_ticket(s, t))
#define has_lost(t) (is_claiming_ticket(t) && ticket_winners[t] != s && ticket_winners[t] != NOBODY)
#define TICKET_STEPS(t) \
  :: d_step { is_claiming_ticket(t) && is_ticket_valid(t) && ticket_winners[t] == NOBODY -> \
       ticket_winners[t] = s } \
  :: d_step { is_claiming_ticket(t) && has_won(t) -> \
       servers[s].ticket_mask = servers[s].ticket_mask & ~(1 << t) } \
  :: d_step { s == 0 && may_fail && t <= ticket_count && (lost_ticket_mask & (1 << t)) == 0 -> \
       fault_count++; lost_ticket_mask = lost_ticket_mask | (1 << t); ticket_winners[t] = NOBODY }

inline add_ticket() {
  ticket_count++;
#ifdef DEFECT_OLD_TICKET_IS_DROPPED
  servers[s].ticket_mask = 0;
#endif
  servers[s].ticket_mask = servers[s].ticket_mask | (1 << ticket_count);
  append_record(servers[s].backup, TICKET, ticket_count, files[s].term); skip
}

/* Rules 8 and 14. */
#ifdef DEFECT_WITHDRAWAL_IGNORES_LOG_ID
#define has_same_log(p) true
#else
#define has_same_log(p) \
  (files[p].log_id + 1 >= files[s].log_id && files[p].log_id <= files[s].log_id + 1)
#endif
#ifdef DEFECT_RESTART_IGNORES_TERM
#define is_older(p) true
#else
#define is_older(p) (files[p].term < files[s].term || \
  (files[p].term == files[s].term && files[p].state == INCOMPLETE))
#endif
#define is_preferred(p) (files[s].state != INCOMPLETE && files[p].state != INCOMPLETE && \
  files[s].term == files[p].term && files[s].is_unverified != files[p].is_unverified -> \
  files[p].is_unverified : files[s].state == PAIRED && files[p].term <= files[s].term)
/* The sum stands for the XOR of the two IDs. */
#define combine_log_ids(first, second) (100 + (first) + (second))
#if SERVER_COUNT > 2 && !defined(DEFECT_MOVE_IS_NOT_RESUMED)
#define awaits_withdrawals(primary, first) (files[primary].state == PAIRED && \
  (servers[primary].role == UNASSIGNED || servers[primary].is_claiming) && \
  can_accept_log(first) && can_accept_log(3 - primary - first) && files[primary].log_id == \
  combine_log_ids(files[first].log_id, files[3 - primary - first].log_id))
#define get_move_rank(p) (files[p].state == INCOMPLETE -> 0 : files[p].term)
#define may_resume_move(p) (awaits_withdrawals(s, p) && servers[p].role == UNASSIGNED && \
  servers[3 - s - p].role == UNASSIGNED && get_move_rank(p) >= get_move_rank(3 - s - p))
#else
#define awaits_withdrawals(primary, first) false
#define may_resume_move(p) false
#endif
#define may_serve_without(p) (files[s].state == SOLE -> \
  servers[s].role == UNASSIGNED && is_older(p) && can_accept_log(p) && \
    (files[s].partner == p || (files[p].partner == s && files[p].term == files[s].term)) : \
  (servers[s].is_claiming || (servers[s].role == UNASSIGNED && is_preferred(p))) && \
    has_same_log(p) && servers[p].role == UNASSIGNED && files[s].partner == p)
#ifdef DEFECT_NOBODY_WITHDRAWS
#define may_withdraw(p) false
#else
#define may_withdraw(p) (servers[s].role != PRIMARY && servers[s].is_claiming && \
  ((servers[p].is_claiming && files[p].log_id == files[s].log_id + (servers[s].role == SUSPENDED)) || \
   (files[s].partner == p && awaits_withdrawals(p, s))))
#endif

inline serve_without(p) {
  value = (servers[s].role == UNASSIGNED);
  count = (files[s].state == PAIRED && is_file_current(p));
  become_sole();
  if
  :: value && can_accept_log(p) ->
     begin_join(p); servers[s].awaits_copy = can_stage(p); servers[s].is_guarded = count
  :: value && !can_accept_log(p) -> servers[s].target = p /* It refuses the log. */
  :: else
  fi;
#ifndef DEFECT_RESTART_DOES_NOT_AWAIT_PARTNER
  servers[s].awaits_partner = value;
#endif
  skip
}

/* `poolfs promote` without --force, while no file is lost. */
#ifdef DEFECT_PROMOTION_IGNORES_CANDIDATE
#define has_no_role(p) can_accept_log(p)
#else
#define has_no_role(p) (servers[p].role == UNASSIGNED)
#endif
#define get_rank(p) (16 * files[p].term + 8 * !files[p].is_unverified + \
  4 * (servers[p].role != UNASSIGNED) + 2 * (files[p].state == SOLE) + (files[p].state == PAIRED))
#define is_outranked(p) (p == s || p == NOBODY || \
  (has_no_role(p) && files[p].state != INCOMPLETE && get_rank(p) < get_rank(s)))

/* Rules 10 and 19. */
#ifdef DEFECT_TICKET_PRECEDES_COPY
#define is_copy_complete(p) (servers[s].target == p && !servers[s].awaits_partner)
#else
#define is_copy_complete(p) (servers[s].target == p && !servers[s].needs_copy && \
  logs[p].sender == s && files[p].log_id == logs[p].id)
#endif
#define has_latest_ticket(r) \
  (logs[r].sender == s && logs[r].acknowledged_ticket == get_latest_ticket(s))
#define is_withdrawn_backup(p) (servers[s].backup == p && servers[p].role == UNASSIGNED && \
  logs[p].sender == s && files[p].log_id == logs[p].id)

inline share_ticket(p) {
#ifdef DEFECT_MOVE_RETIRES_BACKUP_FIRST
  servers[s].is_retiring_backup = true; append_record(servers[s].backup, MOVE_END, 0, 0);
#else
  servers[s].has_two_backups = true; files[s].term++;
#ifndef DEFECT_MOVE_KEEPS_LOG_ID
  files[s].log_id = combine_log_ids(logs[servers[s].backup].id, logs[p].id);
#endif
  append_record(p, TICKET, get_latest_ticket(s), files[s].term);
#endif
  skip
}

/* The steps of server `s` that involve its peer `p`. */
proctype run_link(byte s; byte p) {
end:
  do
  :: d_step { (servers[s].backup == p || servers[s].target == p) &&
       (may_fail || !(is_log_open(s, p) || (servers[s].has_two_backups && is_withdrawn_backup(p)))) ->
       fault_count = fault_count +
         (is_log_open(s, p) || (servers[s].has_two_backups && is_withdrawn_backup(p)));
       close_sent_log(p) }
  :: d_step { may_withdraw(p) -> withdraw_replica(); skip }
  :: d_step { !servers[s].has_proof && may_serve_without(p) -> servers[s].has_proof = true }
  :: d_step { servers[s].has_proof && (SERVER_COUNT == 2 || may_serve_without(p)) &&
       (servers[s].is_claiming || servers[s].role == UNASSIGNED) -> serve_without(p) }
  :: d_step { join_count < MAX_JOINS && !have_faults_ended && servers[s].target == NOBODY &&
       (is_sole(s) -> can_accept_log(p) : servers[s].backup != NOBODY && servers[s].backup != p &&
         servers[p].role == UNASSIGNED && files[p].state == INCOMPLETE) ->
       join_count++; begin_join(p) }
  /* The staged size is exceeded, or the transfer takes too long. Neither follows a paired record. */
  :: d_step { servers[s].target == p && servers[s].needs_copy && servers[p].is_staging &&
       len(records[p]) == 0 && !servers[s].is_guarded ->
       append_record(p, STAGING_END, 0, files[s].term); skip }
  :: d_step { servers[s].target == p && servers[s].awaits_copy && !servers[s].is_guarded ->
       servers[s].awaits_copy = false }
  :: d_step { is_sole(s) && is_copy_complete(p) && !servers[s].has_copy_end ->
       servers[s].has_copy_end = true; append_record(p, COPY_END, 0, files[s].term - 1); skip }
  :: d_step { is_sole(s) && servers[s].target == p && logs[p].sender == s &&
       logs[p].has_acknowledged_copy_end && ticket_count < MAX_TICKETS ->
       adopt_join_target(); add_ticket() }
#if SERVER_COUNT > 2
  :: d_step { may_resume_move(p) -> files[s].partner = p; serve_without(p) }
  :: d_step { is_copy_complete(p) && has_latest_ticket(servers[s].backup) &&
       !servers[s].has_two_backups && !servers[s].is_retiring_backup -> share_ticket(p) }
  :: d_step { servers[s].has_two_backups && servers[s].target == p && has_latest_ticket(p) &&
       !servers[s].is_retiring_backup ->
       servers[s].is_retiring_backup = true; append_record(servers[s].backup, MOVE_END, 0, 0); skip }
  :: d_step { servers[s].has_two_backups && is_withdrawn_backup(p) -> adopt_join_target() }
#endif
  od
}

#define copy_file(source, destination) \
  destination.state = source.state; destination.term = source.term; \
  destination.log_id = source.log_id; destination.partner = source.partner; \
  destination.word = source.word; destination.is_unverified = source.is_unverified

/* Rule 9. */
inline restart_process() {
  fault_count++; kind = servers[s].role; withdraw_replica();
  servers[s].has_proof = false; servers[s].stale_log_id = 0;
#ifdef DEFECT_RESTART_KEEPS_ROLE
  if :: kind == PRIMARY -> become_sole() :: else fi; skip
#endif
}

#define has_handover_end(r) (records[r] ?? [HANDOVER_END, 0, 0])
#define has_sender(r) (logs[r].sender != NOBODY || has_handover_end(r))
#define is_handover_pending(s) (has_begin(s) || has_handover_end(files[s].partner))

proctype run_server(byte s) {
end:
  do
  :: d_step { can_execute(s) -> execute_batch(HELD, false); skip }
  :: d_step { can_execute(s) -> execute_batch(HELD, true); skip }
  :: d_step { can_execute(s) && can_route(s) -> execute_batch(LOGGED, true); skip }
  :: d_step { can_execute(s) && can_route(s) && !is_clean(s) -> execute_batch(LOGGED, false); skip }
  /* The backup answers the query of a clean read after the read executes, or before. */
  :: d_step { can_execute(s) && is_clean(s) -> begin_call(CLEAN) }
  :: d_step { can_execute(s) && can_route(s) &&
       is_current(servers[s].backup, logs[servers[s].backup].id) -> begin_call(QUERIED) }
  REPLY_STEPS(0)
  REPLY_STEPS(1)
#ifdef DEFECT_LOG_IS_OUTSIDE_MUTEX
#define APPEND_STEP(i) :: d_step { replies[i].needs_append && servers[s].role == PRIMARY -> \
  append_effects(EFFECT, replies[i].word); replies[i].needs_append = false }
  APPEND_STEP(0)
  APPEND_STEP(1)
#endif
  :: d_step { len(records[s]) > 0 -> apply_record() }
  :: d_step { servers[s].stale_log_id != 0 && can_accept_log(s) ->
       count = files[s].term; value = files[s].partner; files[s].log_id = servers[s].stale_log_id;
       servers[s].stale_log_id = 0; clear_records(s); accept_log(files[s].log_id) }

  /* Timeouts and claims. */
  :: d_step { is_receiving(s) && !servers[s].is_claiming && (!has_sender(s) || may_fail) ->
       fault_count = fault_count + has_sender(s); close_received_log(); skip }
  :: d_step { servers[s].role == SUSPENDED && !servers[s].is_claiming &&
       (!is_handover_pending(s) || may_fail) ->
       fault_count = fault_count + is_handover_pending(s); servers[s].is_claiming = true }
  TICKET_STEPS(1)
  TICKET_STEPS(2)
  :: d_step { servers[s].role == PRIMARY && (has_lost(1) || has_lost(2)) ->
       end_run(); set_role(SUSPENDED); skip }
  :: d_step { (servers[s].is_claiming && servers[s].ticket_mask == 0) ||
       (!has_lost_file && !have_faults_ended && can_accept_log(s) && files[s].state != INCOMPLETE &&
        is_outranked(0) && is_outranked(1) && is_outranked(2) && old_file_owner == NOBODY) ->
       become_sole() }

  /* The replacement of the arbiter, the copy and the handover. */
  :: d_step { servers[s].backup != NOBODY && !servers[s].has_two_backups &&
       ticket_count < MAX_TICKETS && !have_faults_ended -> add_ticket() }
  :: d_step { servers[s].ticket_mask == 6 && has_latest_ticket(servers[s].backup) ->
       servers[s].ticket_mask = 4 }
#ifdef DEFECT_COPY_IS_OUTSIDE_MUTEX
  :: d_step { servers[s].needs_copy && copied_word == 255 -> copied_word = files[s].word }
#endif
  :: d_step { servers[s].needs_copy -> servers[s].needs_copy = false;
       append_record(servers[s].target, EFFECT, (copied_word == 255 -> files[s].word : copied_word),
                     request_count); skip }
  :: d_step { servers[s].backup != NOBODY && !servers[s].has_two_backups &&
       handover_count < MAX_HANDOVERS && !have_faults_ended ->
       handover_count++; append_record(servers[s].backup, HANDOVER_END, 0, 0);
       end_run(); set_role(SUSPENDED); skip }

  /* A restart, during which the file may be copied, or replaced by that copy or an empty file. */
#ifdef HAS_CHECKSUMS
  :: d_step { may_fail && (servers[s].role == PRIMARY || is_receiving(s)) ->
       restart_process(); files[s].is_unverified = true }
#endif
  :: atomic { d_step { may_fail -> restart_process() };
       if
       :: skip
       :: d_step { !has_lost_file && old_file_owner == NOBODY && may_fail ->
            old_file_owner = s; copy_file(files[s], old_file) }
       :: d_step { !has_lost_file && old_file_owner == s ->
            has_lost_file = true; copy_file(old_file, files[s]) }
       :: d_step { !has_lost_file -> has_lost_file = true; copy_file(files[NOBODY], files[s]);
            for (loop_index : 0 .. 2) { /* The file has a new replica ID. */
              files[loop_index].partner = (files[loop_index].partner == s -> NOBODY : files[loop_index].partner)
            }
            skip }
       fi }
  od
}

#define may_need_operator (fault_count > 1 && has_lost_file)

init {
  atomic {
    servers[0].role = PRIMARY; servers[0].ticket_mask = 2; servers[0].backup = 1;
    servers[1].role = BACKUP; servers[1].ticket_mask = 2;
    files[0].state = PAIRED; files[0].term = 2; files[0].log_id = 10; files[0].partner = 1;
    files[1].state = BACKUP_FILE; files[1].term = 2; files[1].log_id = 10; files[1].partner = 0;
    logs[1].sender = 0; logs[1].id = 10;
    run run_server(0); run run_server(1); run run_link(0, 1); run run_link(1, 0);
#if SERVER_COUNT > 2
    run run_server(2); run run_link(0, 2); run run_link(2, 0)
#endif
  }
  have_faults_ended = true;
  timeout -> assert(is_serving(0) || is_serving(1) || is_serving(2) || may_need_operator)
}
