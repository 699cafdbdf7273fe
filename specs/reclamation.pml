/*
 * Reclamation of an orphan in steps, by hosts that race and stop at any point: no block is freed
 * twice or leaked (R7), only an inode without links is freed, and a reader without a hazard slot
 * gets its own bytes or an error (R3), although blocks and the table slot are reused at once.
 *
 * verify: -DRECLAIMER_COUNT=2 -DROUND_COUNT=3
 * verify: -DRECLAIMER_COUNT=3 -DROUND_COUNT=1
 *
 * A transaction is one step, as transaction.pml justifies. Sets of blocks are bit masks.
 */
#ifndef RECLAIMER_COUNT
#define RECLAIMER_COUNT 2
#endif
#ifndef ROUND_COUNT
#define ROUND_COUNT 3
#endif
#define ALL_BLOCKS 3
#define LOWEST_BLOCK(blocks) ((blocks) & -(blocks))

mtype = { EMPTY, LINKED, ORPHAN, DELETING }

/* One table slot, and the inode record that it refers to. */
mtype entry = LINKED;
byte entry_inode = 1, entry_blocks = ALL_BLOCKS, entry_transaction_id;
bool has_reclaim_bit;

byte free_blocks, reserved_blocks;
byte contents[3] = 1; /* By block mask: the inode whose bytes the block holds. */

inline load_entry() {
  d_step { state = entry; inode = entry_inode; blocks = entry_blocks; transaction_id = entry_transaction_id }
}

inline check_invariants() {
  assert((free_blocks | reserved_blocks | entry_blocks) == ALL_BLOCKS);
  assert(free_blocks + reserved_blocks + entry_blocks == ALL_BLOCKS);
  assert(has_reclaim_bit == (entry == ORPHAN || entry == DELETING))
}

inline unlink_inode() {
#ifdef DEFECT_SEPARATE_RECLAIM_BIT
  d_step { entry = ORPHAN; entry_transaction_id++; check_invariants() }
  has_reclaim_bit = true
#else
  d_step { entry = ORPHAN; entry_transaction_id++; has_reclaim_bit = true; check_invariants() }
#endif
}

/* Removes the file, and then puts another into its slot and its first free block. */
active proctype Writer() {
  unlink_inode();
end_reserve:
  d_step {
    free_blocks != 0 ->
    reserved_blocks = LOWEST_BLOCK(free_blocks);
    free_blocks = free_blocks - reserved_blocks
  }
  contents[reserved_blocks] = 2;
end_create:
  d_step {
    entry == EMPTY ->
    entry = LINKED; entry_inode = 2; entry_blocks = reserved_blocks; entry_transaction_id++;
    reserved_blocks = 0;
    check_invariants()
  }
  unlink_inode()
}

active proctype Reader() {
  mtype state;
  byte inode, blocks, transaction_id, content;
  load_entry();
  if
  :: inode == 1 && (state == LINKED || state == ORPHAN) ->
     content = ((blocks & 1) != 0 -> contents[1] : 0); /* A missing extent reads as a hole. */
#ifdef DEFECT_NO_READ_VALIDATION
     assert(content == 1)
#else
     assert(entry_transaction_id != transaction_id || content == 1)
#endif
  :: else
  fi
}

#ifdef DEFECT_ENTRY_NOT_LISTED
#define IS_ENTRY_UNCHANGED true
#else
#define IS_ENTRY_UNCHANGED (entry_transaction_id == transaction_id)
#endif

#ifdef DEFECT_TRUST_RECLAIM_BIT
#define IS_RECLAIMABLE (state != EMPTY)
#else
#define IS_RECLAIMABLE (state == ORPHAN || state == DELETING)
#endif

inline free_next_block() {
  assert(entry != LINKED && (free_blocks & LOWEST_BLOCK(blocks)) == 0);
  free_blocks = free_blocks | LOWEST_BLOCK(blocks);
  entry_blocks = blocks - LOWEST_BLOCK(blocks);
  entry_transaction_id++;
  if
  :: entry_blocks == 0 -> entry = EMPTY; has_reclaim_bit = false
#ifndef DEFECT_NO_DELETING_FLAG
  :: entry_blocks != 0 -> entry = DELETING
#endif
  :: else
  fi
}

active [RECLAIMER_COUNT] proctype Reclaimer() {
  mtype state;
  byte inode, blocks, transaction_id, round;
  for (round : 1 .. ROUND_COUNT) {
end:
    has_reclaim_bit;
    load_entry();
    d_step {
      if
      :: IS_RECLAIMABLE && IS_ENTRY_UNCHANGED -> free_next_block()
      :: else
      fi;
      check_invariants();
      state = 0; inode = 0; blocks = 0; transaction_id = 0
    }
  }
}
