#include <fstream>

#include "frontend/fuse/session/scheduling_policy.h"
#include "frontend/fuse/session/transport.h"
#include "frontend/fuse/uring/ring_queue.h"

namespace poolfs::fuse {
namespace {

// Without sysfs, get_nprocs_conf() would count only the online CPUs, and the kernel would hold back
// every request while it waits for the other queues.
Result<int> count_possible_cpus() {
  constexpr const char* kPath = "/sys/devices/system/cpu/possible";  // Such as "0-3,8".
  std::ifstream file(kPath);
  int cpu_count = 0;
  for (int first_index = 0; file >> first_index; file.ignore()) {
    int last_index = first_index;
    if (file.peek() == '-') file.ignore() >> last_index;
    cpu_count += last_index - first_index + 1;
  }
  if (cpu_count <= 0) return make_error(ENOENT, "cannot read the CPU list in {}", kPath);
  return cpu_count;
}

class UringTransport final : public Transport {
 public:
  UringTransport(const KernelMount& mount, Dispatcher& dispatcher)
      : services_{mount.get_device(), mount.get_mount_point(), mount.get_device_number(),
                  dispatcher} {}

  ~UringTransport() override {
    const auto stop_requests = [this] { services_.dispatcher.stop_all_requests(); };
    services_.threads.stop_threads(stop_requests);
    services_.relayed_requests.stop_threads(stop_requests);
    services_.dispatcher.wait_for_deferred_requests();
  }

  // The kernel has one queue for each possible CPU.
  Result<void> create_queues() {
    services_.relay = TRY(RingRelay::create(services_.device, [this](RingEntry& entry) {
      services_.relayed_requests.post_task(
          [this, &entry] { queues_[entry.get_queue_index()].serve_relayed_request(entry); });
    }));
    const int cpu_count = TRY(count_possible_cpus());
    for (int cpu_index = 0; cpu_index < cpu_count; ++cpu_index) {
      queues_.emplace_back(cpu_index, services_);
    }
    return {};
  }

  Result<void> start_threads() override {
    TRY(services_.relayed_requests.reserve_threads(kReservedThreadCount));
    TRY(services_.relay->start_thread(services_.threads));
    for (RingQueue& queue : queues_) TRY(queue.start_threads());
    // The relay has retried each entry that a thread could not register.
    TRY(services_.relay->get_registration_result());
    // A thread that waits for the network must preempt other programs when its reply arrives.
    if (!services_.dispatcher.can_block(FUSE_LOOKUP)) scheduling_policy_.emplace().update_policy();
    return {};
  }

  void advance_tick() override {
    services_.buffer_budget.advance_tick();
    if (scheduling_policy_) scheduling_policy_->update_policy();
  }

 private:
  std::deque<RingQueue> queues_;
  RingQueue::Services services_;
  std::optional<SchedulingPolicy> scheduling_policy_;
};

}  // namespace

Result<std::unique_ptr<Transport>> create_uring_transport(const KernelMount& mount,
                                                          Dispatcher& dispatcher) {
  auto transport = std::make_unique<UringTransport>(mount, dispatcher);
  TRY(transport->create_queues());
  return transport;
}

}  // namespace poolfs::fuse
