#include "frontend/fuse/uring/ring_queue.h"

#include <fcntl.h>
#include <sched.h>
#include <sys/xattr.h>

#include <future>

#include "common/thread/unshared_files_thread.h"
#include "frontend/fuse/protocol/notification.h"
#include "frontend/fuse/session/kernel_mount.h"

namespace poolfs::fuse {
namespace {

constexpr uint64_t kNotificationIdBit = uint64_t{1} << 62;
// Relaying this many requests costs about as much as starting a thread and a Ring.
constexpr int kRelayedRequestsBeforeThread = 16;
// The entry of each granted waiter receives the next requests, and would otherwise get a thread.
constexpr int kMaxThreadCountWithWaiters = 4;
// The kernel checks no permission for a name in the system namespace.
constexpr const char* kEmptyRequestName = "system.poolfs.commit";
// The request stays in effect after this. The wait only keeps it from making an `umount` fail.
constexpr std::chrono::seconds kEmptyRequestTimeout{1};

bool is_empty_request(Request request) {
  if (request.header.opcode != FUSE_GETXATTR) return false;
  request.take_arguments<fuse_getxattr_in>();
  return request.take_name() == kEmptyRequestName;
}

// A CPU that is offline or outside the cpuset is refused. Its queue is then served from any CPU.
void bind_to_cpu(uint16_t cpu_index) {
  cpu_set_t cpus;
  CPU_ZERO(&cpus);
  CPU_SET(cpu_index, &cpus);
  sched_setaffinity(0, sizeof(cpus), &cpus);
}

}  // namespace

Result<void> RingQueue::start_threads() {
  // On a remote host every request blocks, so even the first needs the spare entries.
  const int entry_count = services_.dispatcher.can_block(FUSE_LOOKUP) ? kSpareEntryCount + 1 : 1;
  const std::scoped_lock lock(growth_mutex_);
  for (int index = 0; index < entry_count; ++index) {
    RingEntry& entry = *TRY(create_entry());
    if (!add_thread(entry)) services_.relay->post_entry(entry);
  }
  services_.relay->wait_for_submission();
  return {};
}

Result<RingEntry*> RingQueue::create_entry() {
  PayloadBuffer payload = TRY(PayloadBuffer::allocate(kMaxPayloadSize));
  ++unblocked_entry_count_;
  return &entries_.emplace_back(cpu_index_, std::move(payload), services_.buffer_budget);
}

Result<void> RingQueue::add_thread(RingEntry& entry) {
  const auto submission = std::make_shared<std::promise<Result<void>>>();
  std::future<Result<void>> outcome = submission->get_future();
  TRY(services_.threads.spawn_thread("fuse-ring", [this, &entry, submission] {
    bind_to_cpu(cpu_index_);
    std::unique_ptr<Ring> ring;
    const Result<void> result = [&]() -> Result<void> {
      ring = TRY(Ring::create(services_.device));
      TRY(ring->enable_for_thread());
      TRY(ring->submit_entry(entry));
      return ring->check_registration(entry);
    }();
    submission->set_value(result);
    if (!result) return;
    ++thread_count_;
    log_ring_failure(serve_requests(*ring, entry));
    --thread_count_;
  }));
  return outcome.get();
}

Result<void> RingQueue::add_spare_entries() {
  const std::scoped_lock lock(growth_mutex_);
  bool has_added = false;
  for (; unblocked_entry_count_ < kSpareEntryCount; has_added = true) {
    services_.relay->post_entry(*TRY(create_entry()));
  }
  if (has_added) services_.relay->wait_for_submission();
  return {};
}

Result<void> RingQueue::serve_requests(Ring& ring, RingEntry& entry) {
  while (!services_.threads.is_stopping()) {
    std::optional<Ring::Completion> completion = TRY(ring.wait_for_completion());
    if (!completion) {
      if (ring.is_idle()) entry.release_excess_pages();
      continue;
    }
    TRY(std::move(completion->result));
    if (!run_request(entry)) break;
    ring.queue_entry(entry);
  }
  return {};
}

void RingQueue::serve_relayed_request(RingEntry& entry) {
  bind_to_cpu(cpu_index_);
  if (!run_request(entry)) return;
  const bool needs_thread = ++entry.relayed_request_count % kRelayedRequestsBeforeThread == 0 &&
                            (deferred_count_ == 0 || thread_count_ < kMaxThreadCountWithWaiters);
  if (!needs_thread || !add_thread(entry)) services_.relay->post_entry(entry);
}

bool RingQueue::run_request(RingEntry& entry) {
  Request request = entry.get_request();
  if (is_empty_request(request)) {
    entry.set_reply(request.header, make_error(EOPNOTSUPP));
    return true;
  }
  const uint32_t opcode = request.header.opcode;
  Dispatcher& dispatcher = services_.dispatcher;
  // The callback captures no more than std::function stores without an allocation.
  struct {
    const fuse_in_header& header;
    bool is_blocked;
  } state{request.header, dispatcher.can_block(opcode)};
  const auto prepare_wait = [this, &state] {
    state.is_blocked = true;
    begin_blocking(state.header);
  };
  // Without spare entries, a wait for the network delays this queue, and one for a lock could
  // deadlock it.
  const bool is_refused = state.is_blocked && !begin_blocking(state.header) &&
                          opcode == FUSE_SETLKW &&
                          request.take_arguments<fuse_lk_in>().lk.type != F_UNLCK;
  const Reply reply =
      is_refused ? make_error(ENOLCK) : dispatcher.dispatch_request(request, prepare_wait);
  if (request.start_deferred_wait) {
    defer_request(entry, request);
    return false;
  }
  if (state.is_blocked) ++unblocked_entry_count_;
  entry.set_reply(request.header, reply);
  return true;
}

void RingQueue::defer_request(RingEntry& entry, const Request& request) {
  ++deferred_count_;
  entry.relayed_request_count = 0;
  request.start_deferred_wait([this, &entry, header = request.header](const Reply& reply) {
    entry.set_reply(header, reply);
    --deferred_count_;
    ++unblocked_entry_count_;
    services_.relay->post_entry(entry);
  });
}

bool RingQueue::begin_blocking(const fuse_in_header& header) {
  // Another thread may add the entries, as start_threads() does.
  const bool lacks_entries = --unblocked_entry_count_ < kSpareEntryCount;
  const Result<void> growth = add_spare_entries();
  if (!growth) log_ring_failure(growth);
  // A request that found every entry occupied is fetched only by a commit, never by a registration,
  // and may be the unlock that this request is about to wait for. So cause a commit. The kernel
  // refuses the notification unless the node is a regular file. A RELEASEDIR follows the end of
  // close(), so its empty request would make the caller's umount() fail.
  if ((header.opcode == FUSE_SETLKW || (lacks_entries && growth)) &&
      header.opcode != FUSE_RELEASEDIR &&
      !request_empty_reply(services_.device, header.nodeid, header.unique | kNotificationIdBit)) {
    send_empty_request();
  }
  return growth.has_value();
}

// The thread inherits the CPU. Without a thread or a path, the next request there causes the
// commit.
void RingQueue::send_empty_request() try {
  UnsharedFilesThread thread("fuse-commit", -1);
  auto start = std::make_shared<std::promise<void>>();
  const auto end = std::make_shared<std::promise<void>>();
  std::future<void> has_started = start->get_future();
  std::future<void> has_ended = end->get_future();
  thread.start_task([start = std::move(start), end, mount_point = services_.mount_point,
                     device_number = services_.device_number] {
    start->set_value();
    Result<void> result = find_mount_point(mount_point, device_number).map([](const auto& path) {
      getxattr(path.c_str(), kEmptyRequestName, nullptr, 0);
    });
    end->set_value();
    return result;
  });
  has_started.wait();
  has_ended.wait_for(kEmptyRequestTimeout);
} catch (const std::system_error&) {
  return;
}

}  // namespace poolfs::fuse
