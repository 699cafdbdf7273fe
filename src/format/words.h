// The meaning of a word's tag, and of the value of each kind of word. A value of 0 is always empty.
#pragma once

#include <optional>

#include "format/layout.h"

namespace poolfs {

// {worker: 14, sequence: 48}. Names one transaction, and is never reused.
enum class TransactionId : uint64_t {};
inline constexpr unsigned kSequenceBits = 48;
// Identifies a word that was swapped by itself, without a descriptor.
inline constexpr WorkerIndex kNoWorker{(1 << 14) - 1};

constexpr TransactionId make_transaction_id(WorkerIndex worker, uint64_t sequence) {
  return TransactionId{static_cast<uint64_t>(worker) << kSequenceBits |
                       (sequence & make_mask(kSequenceBits))};
}
constexpr WorkerIndex get_transaction_worker(TransactionId transaction_id) {
  return WorkerIndex{static_cast<uint32_t>(static_cast<uint64_t>(transaction_id) >> kSequenceBits)};
}
constexpr uint64_t get_transaction_sequence(TransactionId transaction_id) {
  return extract_bits(static_cast<uint64_t>(transaction_id), 0, kSequenceBits);
}

enum class WordState : uint8_t { kClean, kPending, kCommitted };

constexpr Word make_word(uint64_t value, TransactionId transaction_id, WordState state) {
  return {value, static_cast<uint64_t>(transaction_id) << 2 | static_cast<uint64_t>(state)};
}
constexpr TransactionId get_transaction_id(const Word& word) {
  return TransactionId{word.tag >> 2};
}
inline constexpr uint64_t kWordStateMask = 3;
constexpr bool is_clean(const Word& word) { return (word.tag & kWordStateMask) == 0; }

// A status word has the ID of its worker's latest transaction, and the value {voting: 1, done: 1,
// count: 32}.
inline constexpr uint64_t kStatusDone = uint64_t{1} << 32;
inline constexpr uint64_t kStatusVoting = uint64_t{1} << 33;  // See txn/vote_commit.h.

struct DescriptorEntry {
  Word expected;
  PoolOffset address{};
  uint64_t new_value = 0;
};
static_assert(sizeof(DescriptorEntry) == kDescriptorEntrySize &&
              offsetof(DescriptorEntry, address) == 16);

// {size / 16 - 1: 8, is_block: 1, unit: 31}. A record larger than kSmallRecordSize takes a block of
// the data heap, so each heap has one unit size and cannot fragment.
class RecordReference {
 public:
  static constexpr unsigned kBitCount = 40;
  static constexpr uint32_t kSizeGranularity = 16;

  RecordReference() = default;
  // Ignores the bits of `value` above kBitCount.
  explicit RecordReference(uint64_t value) : value_(value & make_mask(kBitCount)) {}
  RecordReference(Heap heap, uint64_t unit, uint64_t size)
      : value_((size / kSizeGranularity - 1) << 32 | uint64_t{heap == Heap::kData} << 31 | unit) {}

  uint64_t get_value() const { return value_; }
  Heap get_heap() const { return extract_bits(value_, 31, 1) != 0 ? Heap::kData : Heap::kRecord; }
  uint64_t get_unit() const { return extract_bits(value_, 0, 31); }
  uint32_t get_size() const { return static_cast<uint32_t>((value_ >> 32) + 1) * kSizeGranularity; }

  Result<PoolOffset> locate(const Layout& layout) const {
    if (get_unit() >= layout.get_unit_count(get_heap()) || get_size() > kUnitSizes[get_heap()]) {
      return make_corruption_error("record reference {:#x} is outside its heap", value_);
    }
    return layout.get_unit(get_heap(), get_unit());
  }

 private:
  uint64_t value_ = 0;
};

// Marks a listing slot, removal log entry or shard table word that holds a RecordReference.
inline constexpr uint64_t kHasRecord = uint64_t{1} << 63;

// A table slot: {fingerprint: 19, probe position: 5, record: 40}. Records in the table have at
// least 32 bytes, so the value of a used slot is never 0. Bit p of a bucket version is set while a
// key of that home bucket is at probe position p.
inline constexpr uint32_t kProbePositionCount = 32;
inline constexpr uint32_t kFirstOverflowPosition = 2;

constexpr uint64_t make_slot_tag(uint64_t fingerprint, uint32_t position) {
  return fingerprint << 5 | position;
}
constexpr uint64_t get_slot_tag(uint64_t value) { return value >> RecordReference::kBitCount; }
constexpr uint32_t get_slot_position(uint64_t value) {
  return get_slot_tag(value) % kProbePositionCount;
}

// {heap: 2, check code: 3, bitmap word index: 27, mask: 32}: units of one bitmap word that a worker
// holds. alloc/reservation_check.h adds and verifies the code.
struct Reservation {
  static constexpr unsigned kBitmapIndexBits = 27;

  Heap heap{};
  uint32_t bitmap_index = 0;
  uint32_t mask = 0;

  static Reservation decode(uint64_t value) {
    return {static_cast<Heap>(value >> 62),
            static_cast<uint32_t>(extract_bits(value, 32, kBitmapIndexBits)),
            static_cast<uint32_t>(value)};
  }
  uint64_t encode() const {
    return mask == 0 ? 0 : static_cast<uint64_t>(heap) << 62 | uint64_t{bitmap_index} << 32 | mask;
  }
};

// {head: 48, count: 16}: a removal log holds the positions from get_tail() up to `head`.
struct RemovalLogState {
  uint64_t head = 0;
  uint64_t count = 0;

  static RemovalLogState decode(uint64_t value) {
    return {value >> 16, extract_bits(value, 0, 16)};
  }
  uint64_t encode() const { return head << 16 | count; }
  uint64_t get_tail() const { return head - count; }
};

// {incarnation: 60, is_remote: 1, state: 3}
struct HostRecord {
  static constexpr unsigned kIncarnationBits = 60;

  HostState state = HostState::kFree;
  bool is_remote = false;
  uint64_t incarnation = 0;

  static HostRecord decode(uint64_t value) {
    return {static_cast<HostState>(extract_bits(value, 0, 3)), extract_bits(value, 3, 1) != 0,
            value >> 4};
  }
  uint64_t encode() const {
    return incarnation << 4 | uint64_t{is_remote} << 3 | static_cast<uint64_t>(state);
  }
  // True while the process may still store to the pool as this host.
  bool is_joined() const { return state == HostState::kLive || state == HostState::kExpired; }
  bool is_joined_as(uint64_t expected_incarnation) const {
    return is_joined() && incarnation == expected_incarnation;
  }
};

// Text for `status`, which nothing depends on.
struct HostInfo {
  uint64_t incarnation = 0;  // A previous owner's, until the new one has written its own text.
  uint32_t pid = 0;
  std::array<char, 68> host_name{};
  std::array<char, 240> description{};
};
static_assert(sizeof(HostInfo) == 320 && offsetof(HostInfo, description) == 80);

// From the start of the HostInfo. A TrafficSummary lies between the two.
inline constexpr uint32_t kBlockTransferRecordOffset = 448;

// The reservation of `worker` may hold reserved blocks of `inode`: those from
// `first_block` up to `end_block`, and `spare_count` spare blocks.
struct BlockTransferRecord {
  InodeNumber inode{};
  uint32_t first_block = 0;
  uint32_t end_block = 0;
  uint32_t spare_count = 0;
  WorkerIndex worker{};
  uint64_t checksum = 0;
};
static_assert(sizeof(BlockTransferRecord) == 32 &&
              kBlockTransferRecordOffset + sizeof(BlockTransferRecord) <= kHostInfoSize);

// The words of an inode's line.
enum InodeWord : uint8_t {
  kAccessTimeWord,
  kModifyTimeWord,
  kChangeTimeWord,
  kShardTableWord,                 // Of a directory.
  kLastUseWord = kShardTableWord,  // Of any other inode.
};

// The words of a shard's line. The version advances by 1 for each name record that is added or
// removed through the shard. The time is 0 if there is none.
enum ShardWord : uint8_t {
  kShardVersionWord,
  kShardTimeWord,
  kShardEntryCountWord,
  kShardRootWord
};

// `entry_count` + 2^32 * `record_count`, modulo 2^64. Only the sum of the kShardEntryCountWord of
// all shards of a directory has a meaning.
struct ShardCounts {
  int32_t entry_count = 0;   // The visible entries, minus those of the base directory.
  int32_t record_count = 0;  // The name records, whiteouts included.

  static ShardCounts decode(uint64_t sum) {
    const auto entry_count = static_cast<int32_t>(sum);
    return {entry_count, static_cast<int32_t>((sum - entry_count) >> 32)};
  }
  uint64_t encode() const { return (static_cast<uint64_t>(record_count) << 32) + entry_count; }
};

// {subdirectory count: 31, height: 4, page: 29}. Both parts change rarely, so stat can validate it.
struct ShardRoot {
  static constexpr unsigned kSubdirectoryBits = 31;

  uint32_t page = 0;
  uint32_t height = 0;              // 0 for no listing page, 1 if `page` is a leaf.
  uint32_t subdirectory_count = 0;  // Modulo 2^31: only the sum over all shards has a meaning.

  static ShardRoot decode(uint64_t value) {
    return {static_cast<uint32_t>(extract_bits(value, 0, 29)),
            static_cast<uint32_t>(extract_bits(value, 29, 4)), static_cast<uint32_t>(value >> 33)};
  }
  uint64_t encode() const {
    return uint64_t{subdirectory_count} << 33 | uint64_t{height} << 29 | page;
  }
};

// Word 0 of a listing page: {is_root: 1, parent: 29, parent slot: 4, full: 15, used: 15}. The other
// words hold kHasRecord and a record in a leaf, or kHasPage and a page in an index page.
struct PageHeader {
  static constexpr uint32_t kSlotCount = kWordsPerPage - 1;
  static constexpr uint32_t kAllSlots = make_mask(kSlotCount);
  static constexpr uint32_t kWorkerSlot = 1;

  uint32_t used_mask = 0;
  uint32_t full_mask = 0;  // Slots with no room below them. Equal to `used_mask` in a leaf.
  uint32_t parent_slot = 0;
  // A page. If `is_root`: the line of a shard, or a worker if `parent_slot` is kWorkerSlot.
  uint32_t parent = 0;
  bool is_root = false;

  static PageHeader decode(uint64_t value) {
    const auto extract = [value](unsigned first_bit, unsigned bit_count) {
      return static_cast<uint32_t>(extract_bits(value, first_bit, bit_count));
    };
    return {extract(0, 15), extract(15, 15), extract(30, 4), extract(34, 29), extract(63, 1) != 0};
  }
  uint64_t encode() const {
    return uint64_t{is_root} << 63 | uint64_t{parent} << 34 | uint64_t{parent_slot} << 30 |
           full_mask << 15 | used_mask;
  }
};
static_assert(PageHeader::kSlotCount == kNamesPerListingPage);
inline constexpr uint64_t kHasPage = uint64_t{1} << 62;

// Returns the address of a word line or listing page whose index was read from the pool.
inline Result<PoolOffset> locate_unit(const Layout& layout, Heap heap, uint64_t unit) {
  if (unit >= layout.get_unit_count(heap)) {
    return make_corruption_error("{} {} is outside its heap", kHeapNames[heap], unit);
  }
  return layout.get_unit(heap, unit);
}

}  // namespace poolfs
