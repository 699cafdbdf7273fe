#include "tools/replicas/replica_group.h"

#include <spdlog/spdlog.h>

#include "common/thread/interruptible_sleep.h"

namespace poolfs {
namespace {

constexpr std::chrono::milliseconds kMaintenancePeriod{20};
constexpr std::chrono::milliseconds kLevelRetryDelay{500};
constexpr std::chrono::seconds kErrorRetryDelay{10};

// A replica's other machines are also the arbiters of the other replicas of this process. So a
// replacement machine with a new name becomes known as an arbiter.
void update_arbiters(const ReplicaGroup::Services& services) {
  std::vector<std::pair<const ReplicaService*, std::string>> peers;
  for (const auto& service : services) {
    service->visit_server([&](MemoryServer& server) {
      for (const Peer& peer : server.get_replica()->list_responsive_peers()) {
        // The table names every machine, whose own port outlasts that of a replica.
        if (peer.status->table_version == 0) peers.emplace_back(service.get(), peer.address);
      }
    });
  }
  for (const auto& service : services) {
    std::vector<std::string> addresses;
    for (const auto& [owner, address] : peers) {
      if (owner != service.get()) addresses.push_back(address);
    }
    service->update_arbiters(std::move(addresses));
  }
}

}  // namespace

ReplicaGroup::Services ReplicaGroup::list_services() {
  const std::scoped_lock lock(mutex_);
  return services_;
}

void ReplicaGroup::add_service(std::shared_ptr<ReplicaService> service) {
  const std::scoped_lock lock(mutex_);
  services_.push_back(std::move(service));
}

void ReplicaGroup::remove_service(const std::shared_ptr<ReplicaService>& service) {
  const std::scoped_lock lock(mutex_);
  std::erase(services_, service);
}

Result<void> ReplicaGroup::maintain_replicas(const std::stop_token& stop_token) {
  std::stop_source stop_source;
  const std::stop_callback forwarder(stop_token, [&] { stop_source.request_stop(); });
  std::atomic<bool> has_had_role = false;
  Result<void> first_failure;
  const auto maintain_service = [&](const std::stop_token& thread_token, ReplicaService* service) {
    std::chrono::milliseconds delay = kMaintenancePeriod;
    while (sleep_unless_stopped(delay, thread_token)) {
      service->visit_server([&](MemoryServer& server) {
        if (server.get_replica()->get_status().role != ReplicaRole::kUnassigned)
          has_had_role = true;
      });
      const Result<void> result = service->maintain_replica();
      delay = result ? kMaintenancePeriod : kErrorRetryDelay;
      if (!result && (has_had_role || result.error().code == EAGAIN)) {
        spdlog::error("{}", describe_error(result.error()));
      } else if (!result && stop_source.request_stop()) {
        first_failure = result;
      }
    }
  };
  // One answer of the primary suffices, since no level is activated while this server runs.
  const auto confirm_level = [&] {
    Result<bool> is_confirmed = false;
    while (is_confirmed == false &&
           sleep_unless_stopped(kLevelRetryDelay, stop_source.get_token())) {
      if (const Services services = list_services(); !services.empty())
        is_confirmed = check_reported_level(services[0]->get_options(), services[0]->get_key());
    }
    if (!is_confirmed && stop_source.request_stop())
      first_failure = tl::unexpected(is_confirmed.error());
  };
  std::jthread level_thread(confirm_level);
  std::map<std::shared_ptr<ReplicaService>, std::jthread> threads;
  do {
    const Services services = list_services();
    std::erase_if(
        threads, [&](const auto& entry) { return std::ranges::count(services, entry.first) == 0; });
    for (const auto& service : services)
      threads.try_emplace(service, maintain_service, service.get());
    update_arbiters(services);
  } while (sleep_unless_stopped(kMaintenancePeriod, stop_source.get_token()));
  for (auto& [service, thread] : threads) thread.request_stop();
  threads.clear();
  level_thread.join();
  return first_failure;
}

}  // namespace poolfs
