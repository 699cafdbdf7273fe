#include "pool/integrity/process_slot.h"

#include <fcntl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <atomic>
#include <csignal>
#include <future>

#include "common/thread/interruptible_sleep.h"

namespace poolfs {
namespace {

// Slot `index` has the lock range from (index + 1) * kRangeSize. Range 0 is that of LockByte.
constexpr uint64_t kRangeSize = uint64_t{1} << 52;

std::byte* get_slot_address(const MappedPool& pool, uint32_t index) {
  return &pool.get_mapped_bytes()[to_integer(kProcessSlotsOffset) + index * sizeof(uint32_t)];
}

std::atomic_ref<uint32_t> get_slot(const MappedPool& pool, uint32_t index) {
  return std::atomic_ref(*reinterpret_cast<uint32_t*>(get_slot_address(pool, index)));
}

struct flock make_slot_lock(int16_t type, uint32_t index, uint64_t generation) {
  return {.l_type = type,
          .l_whence = SEEK_SET,
          .l_start = static_cast<off_t>((index + 1) * kRangeSize),
          .l_len = static_cast<off_t>(std::min(generation + 1, kRangeSize)),
          .l_pid = 0};
}

// Empty for an abandoned slot.
Result<std::optional<uint64_t>> find_slot_generation(const MappedPool& pool, uint32_t index) {
  while (true) {
    const uint32_t value = get_slot(pool, index);
    if ((value & FUTEX_TID_MASK) == 0) return 0;
    struct flock lock = make_slot_lock(F_WRLCK, index, 0);
    if (fcntl(pool.get_file().get(), F_OFD_GETLK, &lock) != 0) {
      return make_system_error("cannot test the lock of a process slot");
    }
    if (lock.l_type != F_UNLCK) return static_cast<uint64_t>(lock.l_len - 1);
    // The holder may have ended between the load and the test.
    if (get_slot(pool, index) == value) return std::nullopt;
  }
}

}  // namespace

Result<std::unique_ptr<ProcessSlot>> ProcessSlot::acquire(const MappedPool& pool) {
  FileDescriptor file = TRY(pool.reopen_file());
  uint32_t index = 0;
  for (;; ++index) {
    if (index == kProcessSlotCount) return nullptr;
    struct flock lock = make_slot_lock(F_WRLCK, index, 0);
    if (fcntl(file.get(), F_OFD_SETLK, &lock) == 0) break;
    if (errno != EAGAIN) return make_system_error("cannot lock a process slot");
  }
  auto slot = std::make_unique<ProcessSlot>(pool, std::move(file), index);
  std::promise<Result<void>> registration;
  auto result = registration.get_future();
  slot->owner_thread_ = std::jthread([&self = *slot, registration = std::move(registration)](
                                         const std::stop_token& stop_token) mutable {
    pthread_setname_np(pthread_self(), "dirty-flag");
    sigset_t signals;
    sigfillset(&signals);
    pthread_sigmask(SIG_BLOCK, &signals, nullptr);
    registration.set_value(self.register_futex());
    while (sleep_unless_stopped(std::chrono::hours(24), stop_token)) {
    }
  });
  TRY(result.get());
  return slot;
}

Result<void> ProcessSlot::register_futex() {
  list_entry_.next = &list_head_.list;
  list_head_.list.next = &list_entry_;
  list_head_.futex_offset = reinterpret_cast<intptr_t>(get_slot_address(pool_, index_)) -
                            reinterpret_cast<intptr_t>(&list_entry_);
  if (syscall(SYS_set_robust_list, &list_head_, sizeof(list_head_)) != 0) {
    return make_system_error("set_robust_list");
  }
  thread_id_ = static_cast<uint32_t>(gettid());
  get_slot(pool_, index_) = thread_id_;
  return {};
}

void ProcessSlot::unregister_futex() { std::atomic_ref(list_head_.list.next) = &list_head_.list; }

ProcessSlot::~ProcessSlot() {
  // The kernel has processed the robust list when the join returns (invariant 2).
  owner_thread_ = {};
  // A forked child may share the open file description, so closing it would not suffice.
  struct flock lock = make_slot_lock(F_UNLCK, index_, kRangeSize);
  fcntl(file_.get(), F_OFD_SETLK, &lock);
}

bool ProcessSlot::is_intact() const { return get_slot(pool_, index_) == thread_id_; }

// The slots of a copy that is being written over the file must stay (invariant 1).
void ProcessSlot::clear_other_slots() const {
  for (uint32_t index = 0; index < kProcessSlotCount; ++index) {
    if (index != index_ && get_slot(pool_, index) != 0 && is_intact()) get_slot(pool_, index) = 0;
  }
}

Result<void> ProcessSlot::publish_generation(uint64_t generation) const {
  // Overlapping locks of one owner merge, so a concurrent call cannot shorten the range.
  struct flock lock = make_slot_lock(F_WRLCK, index_, generation);
  if (fcntl(file_.get(), F_OFD_SETLK, &lock) == 0) return {};
  return make_system_error("cannot extend the lock of a process slot");
}

Result<PublishedGeneration> find_published_generation(const MappedPool& pool) {
  PublishedGeneration published;
  for (uint32_t index = 0; index < kProcessSlotCount; ++index) {
    const std::optional<uint64_t> generation = TRY(find_slot_generation(pool, index));
    published.generation = std::max(published.generation, generation.value_or(0));
    published.has_abandoned_slot |= !generation;
  }
  return published;
}

Result<void> clear_abandoned_slots(const MappedPool& pool, const std::function<bool()>& may_clear) {
  for (uint32_t index = 0; index < kProcessSlotCount; ++index) {
    if (TRY(find_slot_generation(pool, index))) continue;
    const FileDescriptor file = TRY(pool.reopen_file());
    struct flock lock = make_slot_lock(F_WRLCK, index, 0);
    if (fcntl(file.get(), F_OFD_SETLK, &lock) == 0 && may_clear()) get_slot(pool, index) = 0;
  }
  return {};
}

void clear_process_slots(const MappedPool& pool) {
  for (uint32_t index = 0; index < kProcessSlotCount; ++index) get_slot(pool, index) = 0;
}

}  // namespace poolfs
