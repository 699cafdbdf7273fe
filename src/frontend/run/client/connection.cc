#include "frontend/run/client/connection.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/mman.h>

#include "common/os/descriptor_message.h"

namespace poolfs::run {
namespace {

// About 200 us, which covers the wake-up of an idle virtual CPU.
constexpr uint64_t kSpinCycleCount = 600'000;
// Between the checks for the daemon's exit.
constexpr long kLivenessIntervalMs = 100;

// False if the kernel would fail a store to `buffer` with EFAULT.
bool is_buffer_writable(std::span<std::byte> buffer) {
  constexpr uintptr_t kPageSize = 4096;
  const auto address = reinterpret_cast<uintptr_t>(buffer.data());
  return buffer.empty() || syscall(SYS_madvise, address - address % kPageSize,
                                   address % kPageSize + buffer.size(), MADV_POPULATE_WRITE) == 0;
}

}  // namespace

// In another network namespace anyone can bind the address, so its owner is checked.
bool DaemonConnection::open_socket(int root_fd, int min_fd) {
  struct stat status {};
  if (syscall(SYS_newfstatat, root_fd, make_control_name(ControlKind::kAddress, {}).data(), &status,
              0) != 0) {
    return false;
  }
  const long low_socket = syscall(SYS_socket, AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0);
  if (low_socket < 0) return false;
  socket_ = static_cast<int>(syscall(SYS_fcntl, low_socket, F_DUPFD_CLOEXEC, min_fd));
  syscall(SYS_close, low_socket);
  const sockaddr_un address = make_socket_address(status.st_size);
  ucred daemon{};
  socklen_t size = sizeof(daemon);
  if (socket_ < 0 || syscall(SYS_connect, socket_, &address, sizeof(address)) != 0 ||
      syscall(SYS_getsockopt, socket_, SOL_SOCKET, SO_PEERCRED, &daemon, &size) != 0) {
    return false;
  }
  pollfd event{socket_, POLLIN, 0};
  Spinner().spin_until([&event] { return syscall(SYS_poll, &event, 1, 0) > 0; }, 0,
                       kSpinCycleCount);
  return daemon.uid == status.st_uid;
}

// The grant proves that the token, and so the memory, is from the daemon of this mount.
int DaemonConnection::connect(int root_fd, int min_fd, long timeout_ms) {
  timeout_ms_ = timeout_ms;
  const int memory_fd =
      open_socket(root_fd, min_fd) ? DescriptorMessage::receive(socket_, token_) : -1;
  if (memory_fd >= 0 && request_grant(root_fd)) {
    const long address =
        syscall(SYS_mmap, nullptr, sizeof(Slot), PROT_READ | PROT_WRITE, MAP_SHARED, memory_fd, 0L);
    if (address != -1) slot_ = reinterpret_cast<Slot*>(address);
  }
  if (memory_fd >= 0) syscall(SYS_close, memory_fd);
  if (slot_ == nullptr) {
    disconnect();
    return kFallback;
  }
  return 0;
}

bool DaemonConnection::request_grant(int root_fd) const {
  const auto name = make_control_name(ControlKind::kGrant, token_);
  return syscall(SYS_openat, root_fd, name.data(), O_RDONLY | O_CLOEXEC, 0) < 0 &&
         errno == kAcceptedErrno;
}

void DaemonConnection::disconnect() {
  if (slot_ != nullptr) syscall(SYS_munmap, slot_, sizeof(Slot));
  if (socket_ >= 0) syscall(SYS_close, socket_);
  slot_ = nullptr;
  socket_ = -1;
  is_daemon_gone_ = false;
}

int64_t DaemonConnection::run_call(RpcCall& call) {
  if (slot_ == nullptr || is_daemon_gone_ || slot_->state != SlotState::kIdle) return kFallback;
  Slot& slot = *slot_;
  call.request.size = call.output.size();
  call.request.path_size = call.path.size();
  std::ranges::copy(std::as_bytes(std::span(call.path)), slot.data.data());
  slot.request = call.request;
  slot.client_cpu_id.store(get_cpu_id(), std::memory_order_relaxed);
  slot.state = SlotState::kSubmitted;
  if (!wake_daemon() || !wait_until_idle()) return kFallback;
  const int64_t result = slot.result;
  const auto output = call.output.first(std::clamp<int64_t>(result, 0, std::ssize(call.output)));
  if (!is_buffer_writable(output)) return kFallback;
  std::copy_n(slot.data.data(), output.size(), output.data());
  return result;
}

bool DaemonConnection::wake_daemon() {
  Slot& slot = *slot_;
  if (slot.thread_state == ThreadState::kAwake) return true;
  const ThreadState state = slot.thread_state.exchange(ThreadState::kAwake);
  if (state == ThreadState::kSleeping) wake_futex(&slot.thread_state);
  if (state != ThreadState::kAbsent) return true;
  const char byte = 0;
  while (syscall(SYS_sendto, socket_, &byte, 1, MSG_NOSIGNAL, nullptr, 0L) < 0) {
    if (errno == EINTR) continue;
    is_daemon_gone_ = true;
    return false;
  }
  return true;
}

bool DaemonConnection::wait_until_idle() {
  Slot& slot = *slot_;
  const auto is_idle = [&slot] { return slot.state == SlotState::kIdle; };
  if (spinner_.spin_until(is_idle, slot.daemon_cpu_id, kSpinCycleCount)) return true;
  slot.is_client_sleeping = 1;
  for (long remaining_ms = timeout_ms_; remaining_ms > 0 && !is_daemon_gone_;) {
    const SlotState state = slot.state;
    if (state == SlotState::kIdle) break;
    const long interval_ms = std::min(remaining_ms, kLivenessIntervalMs);
    if (!wait_on_futex(slot.state, state, interval_ms)) remaining_ms -= interval_ms;
    if (is_idle()) break;
    pollfd event{socket_, POLLRDHUP, 0};
    if (syscall(SYS_poll, &event, 1, 0) > 0) is_daemon_gone_ = true;
  }
  slot.is_client_sleeping.store(0, std::memory_order_relaxed);
  return is_idle();
}

}  // namespace poolfs::run
