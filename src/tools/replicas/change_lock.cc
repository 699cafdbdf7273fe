#include "tools/replicas/change_lock.h"

#include "common/thread/interruptible_sleep.h"
#include "pool/remote/replicas/machine_client.h"

namespace poolfs {
namespace {

constexpr std::chrono::milliseconds kLeaseDuration{5000};
constexpr std::chrono::milliseconds kRenewalPeriod{500};
constexpr std::chrono::milliseconds kRetryDelay{100};

// Returns true if another command than `command_id` has the lock of `machine`.
bool request_lease(const std::string& machine, const TokenKey& key, uint64_t command_id,
                   std::chrono::milliseconds duration, const std::stop_token& stop_token = {}) {
  ControlClient client(machine, key);
  const MachineMessage request{
      {.command_id = command_id, .lease_milliseconds = static_cast<uint64_t>(duration.count())},
      machine};
  const Result<MachineMessage> reply = send_machine_request(client, request, stop_token);
  return reply && reply->command_id != command_id;
}

}  // namespace

ChangeLock::ChangeLock(const std::vector<std::string>& machines, const TokenKey& key,
                       const std::function<void()>& report_wait) {
  const uint64_t command_id = generate_random_id();
  for (const std::string& machine : machines) {
    while (request_lease(machine, key, command_id, kLeaseDuration)) {
      report_wait();
      std::this_thread::sleep_for(kRetryDelay);
    }
    threads_.emplace_back([machine, key, command_id](const std::stop_token& stop_token) {
      while (sleep_unless_stopped(kRenewalPeriod, stop_token))
        request_lease(machine, key, command_id, kLeaseDuration, stop_token);
      request_lease(machine, key, command_id, {});
    });
  }
}

// The releases run in parallel, since a lost machine delays its own by a timeout.
ChangeLock::~ChangeLock() {
  for (std::jthread& thread : threads_) thread.request_stop();
}

}  // namespace poolfs
