#include "frontend/run/server/endpoint.h"

#include <fcntl.h>
#include <sys/mman.h>

#include "poolfs/abort_scope.h"

namespace poolfs::run {
namespace {

constexpr uint64_t kSpinCycleCount = 150'000;  // About 50 us.
// After this time without a request, a slot holds no thread.
constexpr long kIdleTimeoutMs = 100;

Caller add_stop_token(Caller caller, const std::stop_source& stop_source) {
  caller.stop_token = stop_source.get_token();
  return caller;
}

}  // namespace

Endpoint::Endpoint(FileSystem& file_system, KernelFiles& kernel, Caller caller, UserResources& user,
                   FileDescriptor socket, uint64_t session_id)
    : user_(user),
      session_charge_(user.quotas.sessions),
      socket_(std::move(socket)),
      token_{session_id, generate_secret()},
      session_(file_system, kernel, add_stop_token(std::move(caller), stop_source_)) {}

// Without the seals, the process could truncate the file and so raise SIGBUS in the daemon.
Result<FileDescriptor> Endpoint::create_memory() {
  if (!session_charge_.raise_to(1)) return make_error(EUSERS);
  FileDescriptor file(memfd_create("poolfs-direct", MFD_CLOEXEC | MFD_ALLOW_SEALING));
  if (!file.is_valid() || ftruncate(file.get(), sizeof(Slot)) != 0 ||
      fcntl(file.get(), F_ADD_SEALS, F_SEAL_SHRINK | F_SEAL_GROW | F_SEAL_SEAL) != 0) {
    return make_system_error("cannot create the memory of a session");
  }
  memory_ = TRY(MappedMemory::create(sizeof(Slot), PROT_READ | PROT_WRITE, MAP_SHARED, file.get(),
                                     "cannot map the memory of a session"));
  memory_.get_address<Slot>()->thread_state = ThreadState::kAwake;
  return file;
}

void Endpoint::serve_slot() {
  {
    const std::scoped_lock lock(mutex_);
    if (has_thread_) return;
    has_thread_ = true;
  }
  Slot& slot = *memory_.get_address<Slot>();
  const AbortScope abort_scope(stop_source_.get_token());
  // A wake-up that precedes the wait only leaves that to its timeout.
  const std::stop_callback wake_thread(stop_source_.get_token(),
                                       [&slot] { wake_futex(&slot.thread_state); });
  for (Spinner spinner; wait_for_request(spinner);) {
    SlotState state = SlotState::kSubmitted;
    if (!slot.state.compare_exchange_strong(state, SlotState::kRunning)) continue;
    slot.daemon_cpu_id.store(get_cpu_id(), std::memory_order_relaxed);
    session_.serve_request(slot);
    // Other slots wait for a thread, so the next request of this one must queue behind them.
    const bool should_leave = user_.task_count > UserResources::kMaxThreadCount;
    if (should_leave) {
      const std::scoped_lock lock(mutex_);
      has_thread_ = false;
      slot.thread_state = ThreadState::kAbsent;
    }
    slot.state = SlotState::kIdle;
    if (slot.is_client_sleeping != 0) wake_futex(&slot.state);
    if (should_leave) return;
  }
}

bool Endpoint::wait_for_request(Spinner& spinner) {
  Slot& slot = *memory_.get_address<Slot>();
  const auto has_request = [&slot] { return slot.state == SlotState::kSubmitted; };
  if (spinner.spin_until(has_request, slot.client_cpu_id, kSpinCycleCount))
    return !stop_source_.stop_requested();
  while (!stop_source_.stop_requested()) {
    slot.thread_state = ThreadState::kSleeping;
    const bool has_timed_out =
        !has_request() && !wait_on_futex(slot.thread_state, ThreadState::kSleeping, kIdleTimeoutMs);
    if (has_request()) {
      slot.thread_state = ThreadState::kAwake;
      return !stop_source_.stop_requested();
    }
    const std::scoped_lock lock(mutex_);
    ThreadState state = ThreadState::kSleeping;
    if (has_timed_out && slot.thread_state.compare_exchange_strong(state, ThreadState::kAbsent)) {
      has_thread_ = false;
      break;
    }
  }
  return false;
}

}  // namespace poolfs::run
