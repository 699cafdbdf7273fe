#include "direct/client/connection.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/mman.h>

#include <bit>

#include "direct/client/descriptor_message.h"

namespace poolfs::direct {
namespace {

// About 200 us, which covers the wake-up of an idle virtual CPU.
constexpr uint64_t kSpinCycleCount = 600'000;
// Between the checks for the daemon's exit.
constexpr long kLivenessIntervalMs = 100;
constexpr timespec kFreeSlotWait{0, 100'000};

std::byte* append_bytes(std::span<const std::byte> bytes, std::byte* output) {
  return std::copy(bytes.begin(), bytes.end(), output);
}

}  // namespace

// In another network namespace anyone can bind the address, so its owner is checked.
bool Connection::open_socket(int directory_fd, int min_fd) {
  struct stat status {};
  if (syscall(SYS_newfstatat, directory_fd, make_control_name(ControlKind::kAddress, {}).data(),
              &status, 0) != 0) {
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
  daemon_pid_ = daemon.pid;
  pollfd event{socket_, POLLIN, 0};
  Spinner().spin_until([&event] { return syscall(SYS_poll, &event, 1, 0) > 0; }, 0,
                       kSpinCycleCount);
  return daemon.uid == status.st_uid;
}

// The grant proves that the token, and so the memory, is from the daemon of this mount.
int Connection::connect(int directory_fd, int min_fd) {
  const int memory_fd =
      open_socket(directory_fd, min_fd) ? DescriptorMessage::receive(socket_, token_) : -1;
  if (memory_fd >= 0 && grant_directory(directory_fd) == 0) {
    const long address = syscall(SYS_mmap, nullptr, sizeof(SharedMemory), PROT_READ | PROT_WRITE,
                                 MAP_SHARED, memory_fd, 0L);
    if (address != -1) memory_ = reinterpret_cast<SharedMemory*>(address);
  }
  if (memory_fd >= 0) syscall(SYS_close, memory_fd);
  if (memory_ == nullptr) {
    disconnect();
    return kDeclined;
  }
  // A core dump would allocate every page.
  syscall(SYS_madvise, memory_, sizeof(SharedMemory), MADV_DONTDUMP);
  return 0;
}

int Connection::grant_directory(int directory_fd) const {
  const auto name = make_control_name(ControlKind::kGrant, token_);
  for (const int access_mode : {O_RDWR, O_RDONLY}) {
    syscall(SYS_openat, directory_fd, name.data(), access_mode | O_NOATIME | O_CLOEXEC, 0);
    if (errno != EROFS) break;
  }
  return errno == kGrantedErrno ? 0 : kDeclined;
}

void Connection::disconnect() {
  if (memory_ != nullptr) syscall(SYS_munmap, memory_, sizeof(SharedMemory));
  if (socket_ >= 0) syscall(SYS_close, socket_);
  memory_ = nullptr;
  socket_ = -1;
  is_daemon_gone_ = false;
  used_slot_mask_ = 0;
  std::fill(content_handle_ids_.begin(), content_handle_ids_.end(), 0);
}

bool Connection::try_use_slot(size_t index, const auto& function) {
  const uint64_t bit = uint64_t{1} << index;
  if ((used_slot_mask_.fetch_or(bit) & bit) != 0) return false;
  function();
  used_slot_mask_ &= ~bit;
  return true;
}

int64_t Connection::run_call(Call& call) {
  static_assert(kSlotCount == 64);
  if (memory_ == nullptr || is_daemon_gone_) return kDeclined;
  while (true) {
    const size_t index = std::countr_one(used_slot_mask_.load(std::memory_order_relaxed));
    if (index == kSlotCount) {
      syscall(SYS_nanosleep, &kFreeSlotWait, nullptr);
      continue;
    }
    int64_t result = 0;
    if (try_use_slot(index, [&] { result = run_in_slot(index, call); })) return result;
  }
}

int64_t Connection::read_slot_content(const Call& call, uint64_t file_size) {
  const uint64_t offset = call.request.offset;
  const uint64_t handle_id = call.request.handle_id;
  if (memory_ == nullptr || handle_id == 0 || offset > file_size) return kDeclined;
  int64_t result = offset == file_size ? 0 : kDeclined;
  for (size_t index = 0; index < kSlotCount && result == kDeclined; ++index) {
    if (content_handle_ids_[index] != handle_id) continue;
    try_use_slot(index, [&] {
      if (content_handle_ids_[index] != handle_id) return;
      result = std::min(call.output.size(), file_size - offset);
      std::copy_n(&memory_->slots[index].data[offset], result, call.output.data());
    });
  }
  return result;
}

int64_t Connection::run_in_slot(size_t index, Call& call) {
  Slot& slot = memory_->slots[index];
  if (!wait_until_idle(index)) return kDeclined;
  content_handle_ids_[index].store(0, std::memory_order_relaxed);
  call.request.size = call.input.size() + call.output.size();
  std::byte* position = append_bytes(call.input, slot.data.data());
  for (size_t path_index = 0; path_index < call.paths.size(); ++path_index) {
    call.request.path_sizes[path_index] = call.paths[path_index].size();
    position = append_bytes(std::as_bytes(std::span(call.paths[path_index])), position);
  }
  slot.request = call.request;
  slot.client_cpu_id.store(get_cpu_id(), std::memory_order_relaxed);
  slot.state = SlotState::kSubmitted;
  const bool has_daemon = wake_daemon(index);
  if (!call.should_wait) return 0;
  if (!has_daemon || !wait_until_idle(index)) {
    SlotState state = SlotState::kSubmitted;
    if (slot.state.compare_exchange_strong(state, SlotState::kIdle)) return kDeclined;
    if (state != SlotState::kIdle) return -ECONNABORTED;
  }
  const int64_t result = slot.result;
  call.reply = slot.reply;
  if (call.reply.has_content != 0) content_handle_ids_[index] = call.reply.handle_id;
  std::copy_n(slot.data.data(), std::clamp<int64_t>(result, 0, std::ssize(call.output)),
              call.output.data());
  return result;
}

bool Connection::wake_daemon(size_t index) {
  Slot& slot = memory_->slots[index];
  if (slot.thread_state == ThreadState::kAwake) return true;
  const ThreadState state = slot.thread_state.exchange(ThreadState::kAwake);
  if (state == ThreadState::kSleeping) wake_futex(&slot.thread_state);
  if (state != ThreadState::kAbsent) return true;
  const auto byte = static_cast<uint8_t>(index);
  while (syscall(SYS_sendto, socket_, &byte, 1, MSG_NOSIGNAL, nullptr, 0L) < 0) {
    if (errno == EINTR) continue;
    is_daemon_gone_ = true;
    return false;
  }
  return true;
}

bool Connection::wait_until_idle(size_t index) {
  Slot& slot = memory_->slots[index];
  const auto is_idle = [&slot] { return slot.state == SlotState::kIdle; };
  if (spinners_[index].spin_until(is_idle, slot.daemon_cpu_id, kSpinCycleCount)) return true;
  slot.is_client_sleeping = 1;
  for (SlotState state{}; (state = slot.state) != SlotState::kIdle && !is_daemon_gone_;) {
    if (wait_on_futex(slot.state, state, kLivenessIntervalMs) && is_idle()) break;
    pollfd event{socket_, POLLRDHUP, 0};
    if (syscall(SYS_poll, &event, 1, 0) > 0) is_daemon_gone_ = true;
  }
  slot.is_client_sleeping.store(0, std::memory_order_relaxed);
  return is_idle();
}

}  // namespace poolfs::direct
