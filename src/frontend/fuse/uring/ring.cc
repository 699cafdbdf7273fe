#include "frontend/fuse/uring/ring.h"

#include <poll.h>
#include <spdlog/spdlog.h>

#include <numeric>

namespace poolfs::fuse {
namespace {

tl::unexpected<Error> make_ring_error(const char* operation, int negative_code) {
  return make_error(-negative_code, "io_uring {}: {}", operation,
                    describe_error(Error{-negative_code, {}}));
}

bool is_disconnection(int code) { return code == ENOTCONN || code == ECONNABORTED; }

// By default a wait counts as I/O wait, and an idle mount would show 100% of it on every CPU.
// liburing 2.3 cannot pass the flag that prevents this.
int submit_and_wait(io_uring& ring) {
  constexpr unsigned kFeatureNoIoWait = 1U << 17;  // Linux 6.15.
  constexpr unsigned kEnterNoIoWait = 1U << 7;
  if ((ring.features & kFeatureNoIoWait) == 0) return io_uring_submit_and_wait(&ring, 1);
  ring.sq.sqe_head = ring.sq.sqe_tail;
  io_uring_smp_store_release(ring.sq.ktail, ring.sq.sqe_tail);
  return io_uring_enter(ring.ring_fd, io_uring_sq_ready(&ring), 1,
                        IORING_ENTER_GETEVENTS | kEnterNoIoWait, nullptr);
}

// Puts the queues into the two pages of `memory`, which liburing 2.3 cannot do. A mapping of the
// ring would keep it open for as long as an UnsharedFilesThread of a killed daemon waits, and only
// the ring's end fails a request that is assigned to it. Not even an abort would end that wait.
Result<io_uring> set_up_ring(std::span<std::byte> memory) {
  constexpr unsigned kSetupNoMmap = 1U << 14;  // Linux 6.5.
  std::byte* const submissions = memory.data();
  std::byte* const queues = memory.data() + memory.size() / 2;
  io_uring_params parameters{};
  parameters.flags = IORING_SETUP_SQE128 | IORING_SETUP_SINGLE_ISSUER | IORING_SETUP_DEFER_TASKRUN |
                     IORING_SETUP_R_DISABLED | kSetupNoMmap;
  // The last field is resv2 or user_addr, depending on the version of the header.
  const auto set_address = [](auto& offsets, const std::byte* address) {
    copy_bytes(get_bytes(reinterpret_cast<uint64_t>(address)),
               get_writable_bytes(offsets).last(sizeof(uint64_t)));
  };
  set_address(parameters.sq_off, submissions);
  set_address(parameters.cq_off, queues);
  constexpr unsigned kSubmissionCount = 32;  // Of 128 bytes each.
  const int descriptor = io_uring_setup(kSubmissionCount, &parameters);
  if (descriptor == -EPERM || descriptor == -ENOSYS) {
    return make_error(-descriptor,
                      "io_uring_setup is refused; set the sysctl kernel.io_uring_disabled to 0, or "
                      "allow the call in the seccomp profile");
  }
  if (descriptor < 0) return make_ring_error("setup", descriptor);

  io_uring ring{};
  ring.flags = parameters.flags;
  ring.features = parameters.features;
  ring.ring_fd = ring.enter_ring_fd = descriptor;
  const auto get_field = [=](uint32_t offset) {
    return reinterpret_cast<unsigned*>(queues + offset);
  };
  const auto locate_queue = [&](auto& queue, const auto& offsets) {
    queue.khead = get_field(offsets.head);
    queue.ktail = get_field(offsets.tail);
    queue.kflags = get_field(offsets.flags);
    queue.kring_mask = get_field(offsets.ring_mask);
    queue.kring_entries = get_field(offsets.ring_entries);
    queue.ring_mask = *queue.kring_mask;
    queue.ring_entries = *queue.kring_entries;
  };
  locate_queue(ring.sq, parameters.sq_off);
  locate_queue(ring.cq, parameters.cq_off);
  ring.sq.array = get_field(parameters.sq_off.array);
  std::iota(ring.sq.array, ring.sq.array + ring.sq.ring_entries, 0U);
  ring.sq.sqes = reinterpret_cast<io_uring_sqe*>(submissions);
  ring.cq.cqes = reinterpret_cast<io_uring_cqe*>(queues + parameters.cq_off.cqes);
  return ring;
}

}  // namespace

Result<std::unique_ptr<Ring>> Ring::create(int device) {
  MappedMemory queue_memory = TRY(MappedMemory::allocate_pages(size_t{2} * getpagesize()));
  const io_uring ring = TRY(set_up_ring(queue_memory.get_bytes()));
  return std::unique_ptr<Ring>(new Ring(ring, device, std::move(queue_memory)));
}

Result<void> Ring::enable_for_thread() {
  thread_id_ = gettid();
  const int status = io_uring_register(ring_.ring_fd, IORING_REGISTER_ENABLE_RINGS, nullptr, 0);
  if (status < 0) return make_ring_error("enable", status);
  return {};
}

void Ring::queue_entry(RingEntry& entry) {
  io_uring_sqe* submission = io_uring_get_sqe(&ring_);
  io_uring_prep_rw(IORING_OP_URING_CMD, submission, device_, entry.get_buffers().data(),
                   entry.get_buffers().size(), 0);
  io_uring_sqe_set_data(submission, &entry);
  submission->cmd_op = static_cast<uint32_t>(entry.get_operation());
  const RingCommand command = entry.get_command();
  std::memcpy(reinterpret_cast<std::byte*>(submission) + offsetof(io_uring_sqe, cmd), &command,
              sizeof(command));
  entry.get_usage().waiting_thread_id.store(thread_id_, std::memory_order_relaxed);
}

void Ring::queue_poll(int descriptor) {
  io_uring_sqe* submission = io_uring_get_sqe(&ring_);
  io_uring_prep_poll_add(submission, descriptor, POLLIN);
  io_uring_sqe_set_data(submission, nullptr);
}

Result<void> Ring::submit_entry(RingEntry& entry) {
  queue_entry(entry);
  const int status = io_uring_submit(&ring_);
  if (status < 0) return make_ring_error("submit", status);
  return {};
}

Result<void> Ring::check_registration(const RingEntry& entry) const {
  if (entry.get_operation() != RingOperation::kRegister) return {};
  for (unsigned index = 0; index < io_uring_cq_ready(&ring_); ++index) {
    const io_uring_cqe& completion = ring_.cq.cqes[(*ring_.cq.khead + index) & ring_.cq.ring_mask];
    const int code = -completion.res;
    if (io_uring_cqe_get_data(&completion) == &entry && code > 0 && !is_disconnection(code)) {
      return make_error(code,
                        "cannot register the io_uring queue of CPU {}: {}; mount with "
                        "--fuse-transport dev",
                        entry.get_queue_index(), describe_error(Error{code, {}}));
    }
  }
  return {};
}

Result<std::optional<Ring::Completion>> Ring::wait_for_completion() {
  int status = submit_and_wait(ring_);
  if (status < 0 && status != -EINTR && status != -EAGAIN) return make_ring_error("submit", status);
  io_uring_cqe* completion = nullptr;
  if (io_uring_peek_cqe(&ring_, &completion) != 0) return std::nullopt;
  status = completion->res;
  auto* const entry = static_cast<RingEntry*>(io_uring_cqe_get_data(completion));
  io_uring_cqe_seen(&ring_, completion);
  if (entry != nullptr) entry->get_usage().waiting_thread_id.store(0, std::memory_order_relaxed);
  if (status < 0) return Completion{entry, make_ring_error("FUSE command", status)};
  return Completion{entry, {}};
}

void log_ring_failure(const Result<void>& result) {
  if (result || is_disconnection(result.error().code)) return;
  spdlog::error("FUSE over io_uring: {}", describe_error(result.error()));
}

}  // namespace poolfs::fuse
