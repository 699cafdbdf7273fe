// The only way to reach pool memory.
//
// Invariants that every backend keeps:
// 1. The operations of a batch take effect in order. A batch is not atomic.
// 2. A word is loaded, stored and swapped atomically. kRead and kWrite are plain copies,
//    and may tear.
// 3. Memory order is x86-TSO or stronger: only a store followed by a load may be reordered, and
//    kFence and kCas prevent that.
// 4. After a required kCas or any other operation fails, the rest of the batch skips those that
//    can_write(). Reads, loads, comparisons and scans still run.
// 5. A backend never executes an operation twice.
// 6. A backend may skip any dependent operation, so a caller uses them only to save round trips.
// 7. In a partitioned pool, 1 and 4 hold for the operations of each partition separately. Those of
//    different partitions run in no order. A fence belongs to the operation before it, and a
//    dependent operation is skipped unless its offset is in the partition of its source.
#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <span>
#include <stop_token>
#include <string>
#include <vector>

#include "common/result.h"
#include "pool/partition_set.h"
#include "poolfs/open_pool.h"

namespace poolfs {

class TrafficMeter;

// A byte offset from the start of the pool.
enum class PoolOffset : uint64_t {};

constexpr uint64_t to_integer(PoolOffset offset) { return static_cast<uint64_t>(offset); }
constexpr PoolOffset operator+(PoolOffset offset, uint64_t byte_count) {
  return PoolOffset{to_integer(offset) + byte_count};
}

struct Region {
  PoolOffset offset{};
  uint64_t size = 0;

  bool operator==(const Region&) const = default;
};

// The unit of atomic access. The transaction layer gives `tag` its meaning.
struct alignas(16) Word {
  uint64_t value = 0;
  uint64_t tag = 0;

  bool operator==(const Word&) const = default;
};
static_assert(sizeof(Word) == 16);

// Every backend accepts a batch up to these limits. Bytes are the sum of all `length` fields.
inline constexpr size_t kMaxBatchOperations = 8192;
inline constexpr size_t kMaxBatchBytes = size_t{4} << 20;

// Bits of a 16-byte candidate. They must lie within one of its 64-bit halves.
struct BitField {
  uint8_t first_bit = 0;
  uint8_t bit_count = 0;  // Less than 64.
};

// How a dependent operation takes its range from the output of an earlier operation of its batch.
// That output is an array of 16-byte candidates, and the first whose `condition` field equals
// `expected_value` gives:
//
//   offset = the operation's offset + (`index` - `first_index`) * `index_scale`
//   length = min(the operation's length, `min_length` + `count` * `count_scale`)
//
// The operation is skipped if no candidate matches, if `index` is not among the `index_count`
// values from `first_index` on, or if the range is invalid.
struct Dependency {
  uint32_t expected_value = 0;
  uint16_t index_scale = 0;
  uint16_t count_scale = 0;
  uint16_t min_length = 0;
  // The source is this many operations back, with no kPrefetch in between. If that was skipped,
  // one of the `alternative_count` operations before it is used.
  uint16_t source_distance = 0;
  uint16_t alternative_count = 0;
  uint16_t first_candidate = 0;
  uint16_t candidate_count = 1;
  BitField condition{};
  BitField index{};  // Without bits, the candidate's own index.
  BitField count{};
  uint32_t first_index = 0;
  uint32_t index_count = UINT32_MAX;
};
static_assert(sizeof(Dependency) == 32);
// Larger values of `alternative_count` and `candidate_count` count as this one.
inline constexpr size_t kMaxCandidateCount = 16;

struct PoolOperation {
  enum class Kind : uint8_t {
    kRead,      // Copies `length` bytes to `output`.
    kWrite,     // Copies `length` bytes from `input`.
    kLoad,      // Loads `length` / 16 words to `output`, in ascending order.
    kStore,     // Stores the word `desired`.
    kCas,       // Replaces `expected` by `desired`. `observed` receives the previous word.
    kCompare,   // Loads a word to `observed`, and fails unless it equals `expected`.
    kRaise,     // Atomic maximum of the word's value and `expected.value`. Fails, and changes
                // nothing, unless the tags are equal. On success, `observed` equals `expected`.
    kFence,     // Orders earlier stores before later loads.
    kPrefetch,  // A hint that `length` bytes are needed soon. A remote backend does not send it.
    // Like kRead and kLoad, with a Dependency. get_resolved_range() gives what they accessed.
    kDependentRead,
    kDependentLoad,
    // A required kCas that accepts any tag in which the bits of `expected.tag` are 0.
    kRetag,
    // Loads `length` / 16 words in ascending order. Fails if one has a bit of `desired.tag` in its
    // tag, or `expected.value` in the bits `desired.value` of its value.
    kScan,
  };

  Kind kind = Kind::kFence;
  bool is_required = false;  // For kCas: a failure has the effect of invariant 4.
  uint32_t length = 0;
  PoolOffset offset{};
  void* output = nullptr;
  const void* input = nullptr;
  Word expected{};
  Word desired{};
  Word observed{};  // Unspecified for a skipped kCas.

  bool is_dependent() const { return kind == Kind::kDependentRead || kind == Kind::kDependentLoad; }
  // True if it accesses the pool at `offset`.
  bool has_fixed_range() const { return kind < Kind::kFence || kind >= Kind::kRetag; }
  bool can_write() const {
    return kind == Kind::kWrite || kind == Kind::kStore || kind == Kind::kCas ||
           kind == Kind::kRaise || kind == Kind::kRetag;
  }
  // Of a dependent operation that has run. Empty if it was skipped.
  Region get_resolved_range() const { return {PoolOffset{observed.value}, observed.tag}; }
  void set_resolved_range(Region range) { observed = {to_integer(range.offset), range.size}; }

  // `dependency` must outlive the operation.
  static PoolOperation make_dependent(Kind kind, PoolOffset offset, std::span<std::byte> output,
                                      const Dependency& dependency) {
    return {.kind = kind,
            .length = static_cast<uint32_t>(output.size()),
            .offset = offset,
            .output = output.data(),
            .input = &dependency};
  }
  static PoolOperation make_read(PoolOffset offset, std::span<std::byte> output) {
    return {.kind = Kind::kRead,
            .length = static_cast<uint32_t>(output.size()),
            .offset = offset,
            .output = output.data()};
  }
  static PoolOperation make_write(PoolOffset offset, std::span<const std::byte> input) {
    return {.kind = Kind::kWrite,
            .length = static_cast<uint32_t>(input.size()),
            .offset = offset,
            .input = input.data()};
  }
  static PoolOperation make_load(PoolOffset offset, std::span<Word> output) {
    return {.kind = Kind::kLoad,
            .length = static_cast<uint32_t>(output.size_bytes()),
            .offset = offset,
            .output = output.data()};
  }
  static PoolOperation make_store(PoolOffset offset, Word desired) {
    return {.kind = Kind::kStore, .offset = offset, .desired = desired};
  }
  static PoolOperation make_cas(PoolOffset offset, Word expected, Word desired,
                                bool is_required = false) {
    return {.kind = Kind::kCas,
            .is_required = is_required,
            .offset = offset,
            .expected = expected,
            .desired = desired};
  }
  static PoolOperation make_compare(PoolOffset offset, Word expected) {
    return {.kind = Kind::kCompare, .offset = offset, .expected = expected};
  }
  static PoolOperation make_raise(PoolOffset offset, Word minimum) {
    return {.kind = Kind::kRaise, .offset = offset, .expected = minimum};
  }
  static PoolOperation make_retag(PoolOffset offset, Word desired, uint64_t forbidden_tag_bits) {
    return {.kind = Kind::kRetag,
            .offset = offset,
            .expected = {desired.value, forbidden_tag_bits},
            .desired = desired};
  }
  static PoolOperation make_scan(Region words, uint64_t forbidden_value, Word masks) {
    return {.kind = Kind::kScan,
            .length = static_cast<uint32_t>(words.size),
            .offset = words.offset,
            .expected = {forbidden_value, 0},
            .desired = masks};
  }
  static PoolOperation make_fence() { return {}; }
  static PoolOperation make_prefetch(PoolOffset offset, uint32_t length) {
    return {.kind = Kind::kPrefetch, .length = length, .offset = offset};
  }
};

// Identifies a batch that a memory server has executed. See pool/integrity/batch_history.h.
struct HistoryPoint {
  uint64_t run_id = 0;  // 0 if there is no history.
  uint64_t position = 0;
};

class PoolMemory;
class DirtyFlag;

// An ordered connection to the pool, used by one thread at a time.
class PoolConnection {
 public:
  virtual ~PoolConnection() = default;

  // Returns the mapping, through which a load needs no batch, or null if there is none.
  virtual const PoolMemory* get_memory() const { return nullptr; }

  // Returns the index of the first kCompare or required kCas that failed, or batch.size().
  // Errors:
  // - ECONNRESET: the connection is broken. Any prefix of the batch may have run or may still run,
  //   and the last kWrite of that prefix may be partial. Later calls fail until reconnect().
  // - EINTR: `stop_token` ended the wait. The connection is then broken as for ECONNRESET.
  // - EFAULT: a range is outside the pool or a word is misaligned. Any prefix may have run.
  virtual Result<size_t> execute(std::span<PoolOperation> batch,
                                 const std::stop_token& stop_token) = 0;

  // execute() in two phases, so that one thread can have a batch in flight on each of several
  // connections. start_batch() may send `batch`, and does not wait for its result. The next call on
  // this connection must be finish_batch() with the same `batch`, whose buffers stay valid until
  // then. It returns what execute() would, including any error of the first phase.
  virtual void start_batch(std::span<PoolOperation> /*batch*/,
                           const std::stop_token& /*stop_token*/) {}
  virtual Result<size_t> finish_batch(std::span<PoolOperation> batch,
                                      const std::stop_token& stop_token) {
    return execute(batch, stop_token);
  }

  // Waits until the connection is usable, and no operation that it sent earlier can still run.
  // Fails with EINTR when `stop_token` ends the wait, and with another code when waiting is
  // useless. ESTALE means that the pool lacks something that this process wrote or read.
  virtual Result<void> reconnect(const std::stop_token& stop_token) = 0;

  // Like reconnect(), for the batches that access only `partitions`.
  virtual Result<void> reconnect_partitions(PartitionSet /*partitions*/,
                                            const std::stop_token& stop_token) {
    return reconnect(stop_token);
  }
  // Declares that every later write to one of `partitions` depends on the results that this
  // connection has received from the others.
  virtual void add_dependency(PartitionSet /*partitions*/) {}
  // Declares that the caller has got past the batches that have failed so far, so that they no
  // longer count towards the reconnect timeout.
  virtual void record_progress() {}
};

// Thread-safe.
class Pool {
 public:
  virtual ~Pool() = default;

  // The path or URL, for messages.
  virtual const std::string& get_location() const = 0;
  virtual uint64_t get_size() const = 0;
  // True if a batch costs a round trip, and if its operations can outlive the process that sent it.
  virtual bool is_remote() const = 0;
  // More than 1 only for a partitioned pool.
  virtual uint32_t get_member_count() const { return 1; }
  // For a pool behind one memory server: its current run, and the latest batch whose result any
  // connection has received.
  virtual HistoryPoint get_latest_point() const { return {}; }
  // Returns one element for each memory server. Never waits.
  virtual std::vector<ServerStatus> get_server_statuses() { return {}; }
  // In the same order. Each counts this process's requests, and lives as long as the pool.
  virtual std::vector<TrafficMeter*> list_member_meters() { return {}; }

  // Never waits. A remote connection starts broken, so that its first use calls reconnect(), which
  // registers `incarnation` with the server. Incarnation 0 belongs to no host.
  virtual std::unique_ptr<PoolConnection> create_connection(uint64_t incarnation) = 0;
  // Sends a batch to the next member of a partitioned pool, so that an idle process learns of its
  // new run and replicas, and renews a high-water mark. Fails like reconnect(). Not for concurrent
  // calls.
  virtual Result<void> poll_next_member(const std::stop_token& /*stop_token*/) { return {}; }

  // Breaks every connection that `incarnation` has registered, and returns when none of their
  // operations can still run. Only for a remote pool. Fails instead of waiting for a server that is
  // unreachable.
  virtual Result<void> revoke_incarnation(uint64_t incarnation) = 0;
  // The same, but waits for each server as reconnect() does.
  virtual Result<void> revoke_with_retries(uint64_t incarnation,
                                           const std::stop_token& /*stop_token*/) {
    return revoke_incarnation(incarnation);
  }

  // For a formatted pool, before the first store. Returns null unless the pool is mapped: a memory
  // server holds the flag for its clients.
  virtual Result<std::shared_ptr<DirtyFlag>> acquire_dirty_flag() { return nullptr; }
  // True while a memory server of a version up to 1.2 has this mapped pool open on this machine.
  virtual Result<bool> has_older_server() const { return false; }
};

// Copies bytes from the pool, and waits through broken connections.
class PoolReader {
 public:
  virtual ~PoolReader() = default;
  // `output` may have any size.
  virtual Result<void> read_bytes(PoolOffset offset, std::span<std::byte> output) = 0;
};

}  // namespace poolfs
