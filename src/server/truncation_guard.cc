#include "server/truncation_guard.h"

#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <atomic>
#include <csignal>
#include <mutex>

namespace poolfs {

// A list node that is reused and never freed, so that the signal handler needs no lock.
struct TruncationGuard::Registration {
  std::atomic<uintptr_t> address = 0;  // 0 while the node is unused.
  std::atomic<size_t> size = 0;
  std::atomic<const std::string*> message = nullptr;
  Registration* next = nullptr;
};

namespace {

std::mutex registration_mutex;
std::atomic<TruncationGuard::Registration*> first_registration = nullptr;
struct sigaction previous_action {};

bool replace_mapping(uintptr_t fault_address) {
  for (auto* node = first_registration.load(); node != nullptr; node = node->next) {
    const uintptr_t address = node->address;
    const size_t size = node->size;
    if (address == 0 || fault_address - address >= size || node->address != address) continue;
    if (const std::string* message = node->message.exchange(nullptr)) {
      std::ignore = write(STDERR_FILENO, message->data(), message->size());
    }
    // Unlike the system call, a sanitizer's mmap() is not async-signal-safe.
    return syscall(SYS_mmap, address, size, PROT_READ | PROT_WRITE,
                   MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE | MAP_FIXED, -1, off_t{0}) != -1;
  }
  return false;
}

void handle_bus_error(int signal_number, siginfo_t* information, void* /*context*/) {
  const int saved_errno = errno;
  if (information->si_code != BUS_ADRERR ||
      !replace_mapping(reinterpret_cast<uintptr_t>(information->si_addr))) {
    sigaction(signal_number, &previous_action, nullptr);
    std::ignore = raise(signal_number);
  }
  errno = saved_errno;
}

}  // namespace

TruncationGuard::TruncationGuard(std::span<const std::byte> mapping, std::string_view file_name)
    : message_(fmt::format(
          "{}: the file was truncated while it was served, or its storage is full or has failed\n",
          file_name)) {
  const std::scoped_lock lock(registration_mutex);
  if (first_registration == nullptr) {
    struct sigaction action {};
    action.sa_sigaction = handle_bus_error;
    action.sa_flags = SA_SIGINFO;
    sigaction(SIGBUS, &action, &previous_action);
  }
  for (auto* node = first_registration.load(); node != nullptr; node = node->next) {
    if (node->address == 0) registration_ = node;
  }
  if (registration_ == nullptr) {
    first_registration = registration_ = new Registration{.next = first_registration};
  }
  registration_->message = &message_;
  registration_->size = mapping.size();
  registration_->address = reinterpret_cast<uintptr_t>(mapping.data());
}

TruncationGuard::~TruncationGuard() { registration_->address = 0; }

}  // namespace poolfs
