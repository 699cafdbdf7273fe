#include "fuse/transport/ring_queue.h"

#include <sched.h>
#include <spdlog/spdlog.h>

#include <future>

#include "fuse/transport/notification.h"

namespace poolfs::fuse {
namespace {

constexpr uint64_t kNotificationIdBit = uint64_t{1} << 62;

// A CPU that is offline or outside the cpuset is refused. Its queue is then served from any CPU.
void bind_to_cpu(uint16_t cpu_index) {
  cpu_set_t cpus;
  CPU_ZERO(&cpus);
  CPU_SET(cpu_index, &cpus);
  sched_setaffinity(0, sizeof(cpus), &cpus);
}

}  // namespace

RingQueue::RingQueue(std::unique_ptr<Ring> first_ring, int device, uint16_t cpu_index,
                     Dispatcher& dispatcher, ThreadGroup& threads, BufferBudget& buffer_budget)
    : first_ring_(std::move(first_ring)),
      device_(device),
      cpu_index_(cpu_index),
      dispatcher_(dispatcher),
      threads_(threads),
      buffer_budget_(buffer_budget) {}

Result<void> RingQueue::start_threads() {
  TRY(add_thread(std::move(first_ring_)));
  // On a remote host every request blocks, so even the first needs the spare threads.
  if (dispatcher_.can_block(FUSE_LOOKUP)) TRY(add_threads(kSpareThreadCount + 1));
  return {};
}

Result<void> RingQueue::add_thread(const std::shared_ptr<Ring>& ring) {
  const auto registration = std::make_shared<std::promise<Result<void>>>();
  std::future<Result<void>> outcome = registration->get_future();
  TRY(threads_.spawn_thread("fuse-ring", [this, ring, registration] {
    bind_to_cpu(cpu_index_);
    const Result<void> registered = ring->register_entry(buffer_budget_);
    if (registered) ++unblocked_thread_count_;
    registration->set_value(registered);
    if (registered) log_failure(serve_requests(*ring));
  }));
  return outcome.get();
}

Result<bool> RingQueue::add_threads(int min_unblocked_count) {
  const std::scoped_lock lock(growth_mutex_);
  bool has_added = false;
  for (; unblocked_thread_count_ < min_unblocked_count; has_added = true) {
    TRY(add_thread(TRY(Ring::create(device_, cpu_index_))));
  }
  return has_added;
}

Result<void> RingQueue::serve_requests(Ring& ring) {
  while (!threads_.is_stopping()) {
    std::optional<Request> request = TRY(ring.wait_for_request());
    if (!request) continue;
    ring.queue_reply(*request, run_request(*request));
  }
  return {};
}

Reply RingQueue::run_request(Request& request) {
  const uint32_t opcode = request.header.opcode;
  // The callback captures no more than std::function stores without an allocation.
  struct {
    const fuse_in_header& header;
    bool is_blocked;
  } state{request.header, dispatcher_.can_block(opcode)};
  const auto add_thread = [this, &state] {
    state.is_blocked = true;
    begin_blocking(state.header);
  };
  // Without spare threads, a wait for the network delays this queue, and one for a lock could
  // deadlock it.
  const bool is_refused =
      state.is_blocked && !begin_blocking(state.header) && opcode == FUSE_SETLKW;
  Reply reply = is_refused ? make_error(ENOLCK) : dispatcher_.dispatch_request(request, add_thread);
  if (state.is_blocked) ++unblocked_thread_count_;
  return reply;
}

bool RingQueue::begin_blocking(const fuse_in_header& header) {
  --unblocked_thread_count_;
  const Result<bool> has_added_threads = add_threads(kSpareThreadCount);
  if (!has_added_threads) log_failure(tl::make_unexpected(has_added_threads.error()));
  // A request that found every entry occupied is fetched only by a commit, never by a registration,
  // and may be the unlock that this request is about to wait for. So cause a commit. The kernel
  // refuses unless the node is a regular file; the next request on this CPU then does it.
  if (header.opcode == FUSE_SETLKW || has_added_threads.value_or(false)) {
    request_empty_reply(device_, header.nodeid, header.unique | kNotificationIdBit);
  }
  return has_added_threads.has_value();
}

void RingQueue::log_failure(const Result<void>& result) const {
  if (result || result.error().code == ENOTCONN || result.error().code == ECONNABORTED) return;
  spdlog::error("FUSE queue of CPU {}: {}", cpu_index_, describe_error(result.error()));
}

}  // namespace poolfs::fuse
