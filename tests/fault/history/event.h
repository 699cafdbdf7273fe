#pragma once

#include <cstdint>
#include <limits>
#include <string>
#include <type_traits>

namespace poolfs::fault {

// Nanoseconds on the one clock that all recorders of a history share.
using Time = int64_t;
inline constexpr Time kNever = std::numeric_limits<Time>::max();
inline constexpr Time kSecond = 1'000'000'000;

// Identifies the content of one write. Unique in a history, and never 0.
using Value = uint64_t;

inline constexpr int16_t kNoReply = -1;
inline constexpr uint16_t kAllHosts = 0xffff;
// Clients from this number on make a scenario's scripted calls. Nothing waits for their progress.
inline constexpr uint16_t kFirstScriptedClient = 10000;
inline constexpr uint32_t kBlockSize = 128 * 1024;
inline constexpr uint64_t kFirstGeneration = 1;
inline constexpr uint32_t kCounterCount = 2;
// A waiter must have its lock this long after the end of the holder's lease, at any load.
inline constexpr Time kLockGracePeriod = 30 * kSecond;
// In a cache tree, each of these keys has two directories of its own, which kernels cache.
inline constexpr uint32_t kExchangedKey = 1'000'000'000;      // Changed only by kExchange.
inline constexpr uint32_t kRecreatedKey = kExchangedKey + 1;  // See kRecreate.
// Each of these keys is an action result with one blob. Only its removal does not use gRPC.
inline constexpr uint32_t kFirstGrpcKey = kRecreatedKey + 1;
inline constexpr uint32_t kGrpcKeyCount = 8;

// The clients share four kinds of objects:
// - A key is a cache entry, published from a temporary file by rename or link.
// - A token is a file or directory that is renamed from "token<N>.<G>" to "token<N>.<G+1>", so that
//   exactly one generation G exists at any instant.
// - A block is a file that is overwritten in place by single writes of kBlockSize bytes.
// - A counter is a file that is read and incremented under an exclusive lock.
enum class EventKind : uint16_t {
  kConnect,          // The client opened the root of its mount.
  kCreate,           // open(O_EXCL) of the temporary file of `value`.
  kFill,             // Its writes and close. `size` and `checksum` cover the acknowledged bytes.
  kRename,           // rename of the temporary file of `value` to key `object`.
  kRenameNoReplace,  // The same with RENAME_NOREPLACE.
  kLink,             // The same with link.
  kPut,              // HTTP PUT, or store over gRPC, of `value` to key `object`.
  kExchange,    // RENAME_EXCHANGE of the outer directory of key `object` with one that has `value`.
  kRecreate,    // rmdir, and then mkdir, of both directories of key `object`.
  kAbortedPut,  // HTTP PUT whose connection the client closes before the end of the body.
  kGet,         // kFetch over HTTP or gRPC.
  kDelete,      // kEvict over HTTP.
  kDiscard,     // unlink of the temporary file. `size` and `checksum` were read just before.
  kFetch,       // open and read of key `object`. `value` is the first 8 bytes.
  kTouch,       // futimens on the fetched file.
  kReread,      // read through an older descriptor, whose first read returned `value`.
  kEvict,       // unlink of key `object`.
  kAdvance,     // rename of token `object` from generation `value`.
  kProbe,       // stat of generation `value` of token `object`.
  kWriteBlock,
  kReadBlock,
  kLock,             // open, lock and read of counter `object`, which returned `value`.
  kIncrement,        // write of `value` + 1 through that descriptor.
  kList,             // Listing of directory `object`. The next `size` events are its entries.
  kListedToken,      // Generation `value` of token `object`.
  kListedKey,        // A sampled key. `result` is ENOENT if the listing lacked it.
  kListedTemporary,  // The temporary file of `value`.
  kListedStray,      // A duplicate, or a name that no client creates.
  // Faults of `host`. They lie between invoke_time and return_time.
  kKill,   // Of the daemon if `object` is 0, and otherwise of client `object` - 1.
  kPause,  // Also a network partition.
};

// One call and its reply. This is also the record format of history files.
struct Event {
  Time start_time = 0;  // Start of the job that the call belongs to, such as a whole publish.
  Time invoke_time = 0;
  Time return_time = kNever;
  Value value = 0;
  uint64_t checksum = 0;
  uint32_t object = 0;
  uint32_t size = 0;
  EventKind kind = EventKind::kConnect;
  int16_t result = kNoReply;  // 0, an errno or kNoReply.
  uint16_t host = 0;
  uint16_t client = 0;

  // A fault may have an interval, during which it was in force, that no call of another host may
  // span. It is stored in the fields that describe content for other kinds.
  void set_progress_interval(Time begin, Time end) {
    value = static_cast<Value>(begin);
    checksum = static_cast<uint64_t>(end);
  }
  bool has_progress_interval() const { return checksum != 0; }
  Time get_progress_begin() const { return static_cast<Time>(value); }
  Time get_progress_end() const { return static_cast<Time>(checksum); }
  // For a pause during which an operator may have run `poolfs fence`.
  void allow_fence() { size = 1; }
  bool may_include_fence() const { return size != 0; }
};
static_assert(sizeof(Event) == 56 && std::has_unique_object_representations_v<Event>);

bool is_fault(const Event& event);
bool is_publish(const Event& event);
// True for the kinds that remove or replace the file of key `object` when they succeed.
bool is_key_removal(const Event& event);
bool is_listed_entry(const Event& event);
// True for the errors that the kernel returns once a mount's daemon is gone.
bool is_disconnection(int result);
// True if the call may or may not have taken effect.
bool has_unknown_outcome(const Event& event);

const char* get_kind_name(EventKind kind);
std::string get_result_name(int result);
std::string format_event(const Event& event);

}  // namespace poolfs::fault
