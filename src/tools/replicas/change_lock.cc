#include "tools/replicas/change_lock.h"

#include "common/thread/interruptible_sleep.h"
#include "pool/remote/replicas/machine_client.h"

namespace poolfs {
namespace {

constexpr std::chrono::milliseconds kLeaseDuration{5000};
constexpr std::chrono::milliseconds kRenewalPeriod{500};
constexpr std::chrono::milliseconds kRetryDelay{100};

// Returns false if another command than `command_id` has the lock of `machine`.
Result<bool> request_lease(const std::string& machine, const TokenKey& key, uint64_t command_id,
                           std::chrono::milliseconds duration,
                           const std::stop_token& stop_token = {}) {
  ControlClient client(machine, key);
  const MachineMessage request{
      {.command_id = command_id, .lease_milliseconds = static_cast<uint64_t>(duration.count())},
      machine};
  return TRY(send_machine_request(client, request, stop_token)).command_id == command_id;
}

}  // namespace

ChangeLock::ChangeLock(std::vector<std::string> machines, const TokenKey& key,
                       std::function<void()> report_wait)
    : machines_(std::move(machines)), key_(key), report_wait_(std::move(report_wait)) {
  acquire_leases();
}

void ChangeLock::acquire_leases() {
  for (const std::string& machine : machines_) {
    while (request_lease(machine, key_, command_id_, kLeaseDuration) == false) {
      report_wait_();
      std::this_thread::sleep_for(kRetryDelay);
    }
    threads_.emplace_back([this, &machine](const std::stop_token& stop_token) {
      while (sleep_unless_stopped(kRenewalPeriod, stop_token))
        std::ignore = request_lease(machine, key_, command_id_, kLeaseDuration, stop_token);
      std::ignore = request_lease(machine, key_, command_id_, {});
    });
  }
}

// The releases run in parallel, since a lost machine delays its own by a timeout.
void ChangeLock::release_leases() {
  for (std::jthread& thread : threads_) thread.request_stop();
  threads_.clear();
}

Result<void> ChangeLock::confirm_leases(const std::vector<std::string>& required_machines) {
  for (auto machine = machines_.begin(); machine != machines_.end();) {
    Result<bool> is_granted = true;
    if (std::ranges::count(required_machines, *machine) != 0)
      is_granted = request_lease(*machine, key_, command_id_, kLeaseDuration);
    if (!is_granted) return add_error_context(*machine, is_granted.error());
    ++machine;
    if (*is_granted) continue;
    // The other command may wait for one of the leases of this one.
    release_leases();
    acquire_leases();
    machine = machines_.begin();
  }
  return {};
}

}  // namespace poolfs
