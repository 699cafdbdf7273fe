/*
 * The commits of a partitioned pool: local, ordered (src/txn/protocol.cc) and voting
 * (src/txn/vote_commit.cc), beside each other. Each is atomic, a clean word always has the committed
 * value, one round of help removes any write intent, and the owner learns the true outcome. No helper
 * aborts an ordered transaction. The successor of a dead owner reuses its areas and its vote words.
 *
 * verify: -DDEFAULT
 * verify: -DWORKER_COUNT=3 -DTRANSACTION_COUNT=1 -DTHIRD_WORKER_ONLY_READS
 * verify: -DHAS_FAULT=1
 *
 * Each of two partitions has one word. Every shared access is one step. `logical` is ghost state,
 * which changes only at the CAS that commits.
 */
#ifndef WORKER_COUNT
#define WORKER_COUNT 2
#endif
#ifndef TRANSACTION_COUNT
#define TRANSACTION_COUNT 2 /* Of worker 0. The others run one. */
#endif
#if defined(DEFECT_RECOVERY_OF_ONE_PARTITION)
#define HAS_FAULT 1
#endif
#ifndef HAS_FAULT
#define HAS_FAULT 0 /* Worker 0 dies once, at any step of a commit. */
#endif

#define CLEAN 0
#define PENDING 1
#define COMMITTED 2
#define WORD(value, id, state) ((value) * 32 + (id) * 4 + (state))
#define VALUE(word) ((word) / 32)
#define ID(word) (((word) / 4) % 8)
#define STATE(word) ((word) % 4)
#define OWNER(id) (((id) - 1) / TRANSACTION_COUNT)
#define AREA(id, partition) areas[OWNER(id) * 2 + (partition)]
#define VOTE(id, is_yes) ((id) * 2 + (is_yes))

/* A local transaction writes one word by a single CAS, as transaction.pml justifies. */
#define LOCAL_0 0
#define LOCAL_1 1
#define ORDERED 2
#define VOTING 3

typedef Area {
  byte id; /* With is_voting and is_done, the status word. */
  bool is_voting, is_done;
  byte expected; /* The descriptor. */
  byte vote
}

byte pool[2];
Area areas[WORKER_COUNT * 2];
byte logical[2];
bool has_committed[8];
bool is_fault_pending;

#define INTENT(k) WORD(VALUE(entries[k]), target, PENDING)
#define NEW_WORD(k, state) WORD(VALUE(entries[k]) + 1, target, state)

inline compare_and_swap(k, expected_word, desired_word) {
  pool[k] = (pool[k] == expected_word -> desired_word : pool[k])
}

inline commit_ghost() {
  assert(!has_committed[target] && logical[0] == VALUE(entries[0]) && logical[1] == VALUE(entries[1]));
  has_committed[target] = true; logical[0]++; logical[1]++
}

inline remove_intent(k) {
  compare_and_swap(k, INTENT(k), WORD(VALUE(entries[k]) + is_committed, target, CLEAN))
}

inline drive_ordered() {
  d_step { compare_and_swap(0, entries[0], INTENT(0)); is_committed = pool[0] == INTENT(0) }
  d_step {
    is_committed = is_committed && pool[1] == entries[1];
    if :: is_committed -> pool[1] = NEW_WORD(1, COMMITTED); commit_ghost() :: else fi
  }
  is_committed = is_committed || ID(pool[1]) == target;
  if
  :: is_committed ->
     d_step { if :: AREA(target, 1).id == target -> AREA(target, 1).is_done = true :: else fi }
     compare_and_swap(1, NEW_WORD(1, COMMITTED), NEW_WORD(1, CLEAN))
  :: else ->
#ifndef DEFECT_NO_STATUS_CHECK
     is_committed = AREA(target, 1).id == target && AREA(target, 1).is_done
#else
     skip
#endif
  fi;
  d_step {
    /* Lock-freedom: only the change of a word aborts it. */
    assert(is_committed || pool[0] != INTENT(0) || pool[1] != entries[1]);
    remove_intent(0)
  }
}

/* Leaves is_committed set only if the vote of partition k says yes. */
inline force_vote(k) {
  do
  :: atomic {
       vote = AREA(target, k).vote;
       if
       :: vote == VOTE(target, 1) -> vote = 0; break
       :: vote != VOTE(target, 1) && vote / 2 >= target -> is_committed = false; vote = 0; break
       :: else
       fi
     }
     atomic {
       if
#ifdef DEFECT_MISSING_VOTE_IS_NOT_FORCED
       :: true -> is_committed = false; vote = 0; break
#else
       :: AREA(target, k).vote == vote ->
          AREA(target, k).vote = VOTE(target, 0); is_committed = false; vote = 0; break
       :: else
#endif
       fi
     }
  od
}

inline clear_entries() {
  entries[0] = 0; entries[1] = 0; target = 0; is_committed = false
}

/* Leaves a clean word in `word`. */
inline load_word(k) {
  do
  :: atomic {
       word = pool[k];
       if :: STATE(word) == CLEAN -> assert(VALUE(word) == logical[k]); break :: else fi;
       target = ID(word)
     }
     if
     :: AREA(target, k).id == target && AREA(target, k).is_voting ->
        entries[k] = AREA(target, k).expected;
        if
        :: AREA(target, k).id == target ->
           is_committed = true;
           force_vote(0);
#ifndef DEFECT_ONE_VOTE_DECIDES
           force_vote(1);
#endif
           remove_intent(k)
        :: else
        fi
     :: AREA(target, k).id == target && !AREA(target, k).is_voting ->
        entries[0] = AREA(target, 0).expected;
        entries[1] = AREA(target, 1).expected;
        if :: AREA(target, 0).id == target -> if :: AREA(target, 1).id == target -> drive_ordered() :: else fi
        :: else
        fi
     :: else
     fi;
     atomic { assert(pool[k] != word); word = 0; clear_entries() }
  od
}

inline store_status(k) {
  d_step { AREA(id, k).id = id; AREA(id, k).is_voting = kind == VOTING; AREA(id, k).is_done = false }
}

/* One step of the segment in partition k. Step 4 has voted yes, and step 5 has failed. */
inline advance_segment(k) {
  d_step {
    if
    :: steps[k] == 0 -> AREA(id, k).id = id; AREA(id, k).is_voting = true; steps[k] = 1
    :: steps[k] == 1 -> AREA(id, k).expected = entries[k]; steps[k] = 2
    :: steps[k] == 2 ->
       steps[k] = (pool[k] == entries[k] -> 3 : 5); compare_and_swap(k, entries[k], INTENT(k))
    :: steps[k] == 3 && AREA(id, k).vote == known_votes[k] ->
       AREA(id, k).vote = VOTE(id, 1); steps[k] = 4;
       if :: AREA(id, 1 - k).vote == VOTE(id, 1) -> commit_ghost() :: else fi
    :: else -> steps[k] = 5
    fi
  }
}

inline send_commit() {
  atomic { target = id; entries[0] = read_set[0]; entries[1] = read_set[1] }
  if
  :: kind == ORDERED ->
#ifndef DEFECT_LATE_DESCRIPTOR
     store_status(1); AREA(id, 1).expected = entries[1];
#endif
     store_status(0); AREA(id, 0).expected = entries[0];
#ifdef DEFECT_LATE_DESCRIPTOR
     compare_and_swap(0, entries[0], INTENT(0));
     store_status(1); AREA(id, 1).expected = entries[1];
#endif
     drive_ordered();
     assert(has_committed[id] == (is_committed || AREA(id, 1).is_done))
  :: kind == VOTING ->
     d_step { known_votes[0] = AREA(id, 0).vote; known_votes[1] = AREA(id, 1).vote }
     do
     :: steps[0] < 4 -> advance_segment(0)
     :: steps[1] < 4 -> advance_segment(1)
     :: else -> break
     od;
     atomic { is_committed = steps[0] == 4 && steps[1] == 4; assert(has_committed[id] == is_committed) }
     remove_intent(0);
#ifndef DEFECT_REUSE_BEFORE_CLEANUP
     remove_intent(1)
#endif
  :: else ->
     d_step {
       if
       :: pool[kind] == entries[kind] -> pool[kind] = NEW_WORD(kind, CLEAN); logical[kind]++
       :: else
       fi
     }
  fi
}

inline recover_worker() {
  load_word(0);
#ifndef DEFECT_RECOVERY_OF_ONE_PARTITION
  load_word(1)
#endif
}

#define HAS_NO_INTENT(k) (ID(pool[k]) != id || STATE(pool[k]) == CLEAN)

active [WORKER_COUNT] proctype Worker() {
  byte entries[2], read_set[2], known_votes[2], steps[2], word, vote;
  byte sequence, id, target, kind;
  bool is_committed;

  for (sequence : 1 .. (_pid == 0 -> TRANSACTION_COUNT : 1)) {
    id = _pid * TRANSACTION_COUNT + sequence;
    load_word(0);
    atomic { read_set[0] = word; word = 0 }
    load_word(1);
    atomic {
      read_set[1] = word; word = 0;
#ifdef THIRD_WORKER_ONLY_READS
      if :: _pid == 2 -> break :: else fi;
#endif
      if
      :: _pid == 0 -> select (kind : ORDERED .. VOTING)
      :: else -> select (kind : LOCAL_0 .. VOTING)
      fi
    }
#if HAS_FAULT
    { send_commit() } unless {
      atomic { _pid == 0 && is_fault_pending -> is_fault_pending = false; clear_entries() }
      recover_worker()
    };
#else
    send_commit();
#endif
    atomic {
      /* The next transaction may overwrite both areas without loading these words. */
      assert(HAS_NO_INTENT(0) && HAS_NO_INTENT(1));
      read_set[0] = 0; read_set[1] = 0; known_votes[0] = 0; known_votes[1] = 0;
      steps[0] = 0; steps[1] = 0; word = 0; kind = 0; clear_entries()
    }
  }
}

#if HAS_FAULT
active proctype Fault() { is_fault_pending = true }
#endif
