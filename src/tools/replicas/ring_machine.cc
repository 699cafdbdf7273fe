#include "tools/replicas/ring_machine.h"

#include <spdlog/spdlog.h>

#include "common/thread/interruptible_sleep.h"
#include "pool/remote/remote_pool.h"
#include "pool/remote/replicas/machine_client.h"
#include "tools/replicas/replication_report.h"

namespace poolfs {
namespace {

constexpr std::chrono::milliseconds kApplyPeriod{50};
constexpr std::chrono::milliseconds kTablePollPeriod{500};
// A host that cannot reach the replica that stays learns the new address from the leaving one.
constexpr std::chrono::milliseconds kRemovalDelay{500};

// Also removes the files that a server keeps beside the replica's.
void remove_replica_files(const std::filesystem::path& path) {
  std::error_code error;
  const std::filesystem::path real_path = weakly_canonical(path, error);
  for (const char* suffix : {".sums", ".start", ".start2", ".log"})
    remove(real_path.parent_path() / ("." + real_path.filename().string() + suffix), error);
  remove(real_path, error);
  if (error) spdlog::warn("{}: cannot be removed: {}", path.string(), error.message());
}

std::optional<ReplicaStatus> get_replica_status(ReplicaService& service) {
  std::optional<ReplicaStatus> status;
  service.visit_server([&](MemoryServer& server) { status = server.get_replica()->get_status(); });
  return status;
}

}  // namespace

RingMachine::RingMachine(const RingOptions& ring, const ReplicaServiceOptions& common_options,
                         const TokenKey& key, MachineRecord& record, ReplicaGroup& group)
    : ring_(ring),
      common_options_(common_options),
      key_(key),
      record_(record),
      group_(group),
      table_(record.get_table()),
      own_machine_(record.get_own_machine()) {}

ReplicaServiceOptions RingMachine::plan_replica(uint32_t partition_index,
                                                const ReplicaSite& site) const {
  return plan_ring_replica(ring_, table_, partition_index, site, common_options_, key_);
}

bool RingMachine::has_file_index(uint32_t file_index) const {
  return std::ranges::any_of(replicas_, [&](const RunningReplica& replica) {
    return replica.site.file_index == file_index;
  });
}

std::vector<ReplicaServiceOptions> RingMachine::plan_first_replicas() const {
  std::vector<ReplicaServiceOptions> replicas;
  for (uint32_t index = 0; index < table_.partitions.size(); ++index) {
    for (const ReplicaSite& site : table_.partitions[index].list_sites()) {
      if (site.machine != own_machine_) continue;
      const ReplicaServiceOptions options = plan_replica(index, site);
      if (std::error_code error; !options.is_leaving || exists(options.path, error))
        replicas.push_back(options);
    }
  }
  return replicas;
}

std::shared_ptr<ReplicaService> RingMachine::add_replica(const ReplicaServiceOptions& options) {
  if (options.file_index == 0) own_port_server_.reset();
  auto service = std::make_shared<ReplicaService>(options, key_);
  replicas_.push_back({options.member_index.value(), {own_machine_, options.file_index}, service});
  group_.add_service(service);
  return service;
}

Result<void> RingMachine::start_servers(std::span<const ReplicaServiceOptions> replicas) {
  if (replicas.empty()) TRY(check_pool_options());
  if (table_.is_recorded()) store_table();
  for (const ReplicaServiceOptions& options : replicas) TRY(add_replica(options)->restart_server());
  if (replicas.empty()) spdlog::info("has no replica, and waits for `poolfs machine add`");
  if (table_.is_recorded()) report_unused_files();
  return ensure_own_port_open();
}

// A machine that would refuse its first replica must exit before a command can add it.
Result<void> RingMachine::check_pool_options() const {
  for (const MemberReport& member :
       fetch_member_reports({table_.list_members()}, key_, {.is_from_server = true})) {
    for (const auto& [address, status] : member.replicas) {
      if (!status || !status->is_serving()) continue;
      const Result<Superblock> superblock =
          RemotePool::open_url(format_member_url({address}), key_,
                               {.reconnect_timeout = std::chrono::seconds(2)})
              .and_then([](const auto& pool) { return fetch_unchecked_superblock(*pool); });
      if (superblock && has_valid_checksum(*superblock))
        return common_options_.check_superblock(*superblock);
    }
  }
  return {};
}

void RingMachine::report_unused_files() const {
  for (uint32_t index = 0; index < table_.first_moved_file_index + table_.partitions.size();
       ++index) {
    const std::filesystem::path path = get_replica_path(common_options_.path, index);
    if (std::error_code error; !has_file_index(index) && exists(path, error))
      spdlog::warn("{}: is outdated, since its replica has moved; remove it", path.string());
  }
}

Result<void> RingMachine::ensure_own_port_open() {
  if (own_port_server_ || has_file_index(0)) return {};
  ServerOptions options = common_options_.server;
  options.thread_count = 1;
  options.listen_address = own_machine_.empty()
                               ? get_unnamed_address()
                               : choose_listen_address(own_machine_, table_.list_machines());
  own_port_server_ = TRY(MemoryServer::start(nullptr, options));
  return {};
}

// Without the file, the next start gets the table from another machine.
void RingMachine::store_table() const {
  if (const Result<void> result = record_.store_table(table_); !result)
    spdlog::error("{}", describe_error(result.error()));
}

void RingMachine::apply_table() {
  store_table();
  own_machine_ = record_.get_own_machine();
  for (const RunningReplica& replica : replicas_) {
    if (replica.partition_index < table_.partitions.size())
      replica.service->update_options(plan_replica(replica.partition_index, replica.site));
  }
}

bool RingMachine::is_leaving(const RunningReplica& replica) const {
  return replica.partition_index >= table_.partitions.size() ||
         std::ranges::count(table_.partitions[replica.partition_index].replicas, replica.site) == 0;
}

// Rule 24. An unchanged state ID proves that the two copies are other replicas.
bool RingMachine::try_remove_replica(RunningReplica& replica) {
  const auto status = is_leaving(replica) ? get_replica_status(*replica.service) : std::nullopt;
  // A server that has reached no machine at its start has guessed the placement from --machines.
  if (status && status->record.state == FileState::kAbsent) {
    if (!replica.service->try_stop_server(status->state_id)) return false;
    group_.remove_service(replica.service);
    return true;
  }
  if (replica.partition_index >= table_.partitions.size()) return false;
  const PartitionAssignment& assignment = table_.partitions[replica.partition_index];
  const auto now = std::chrono::steady_clock::now();
  if (!status || !status->is_idle()) {
    replica.removal_time.reset();
    return false;
  }
  if (!replica.removal_time) replica.removal_time = now + kRemovalDelay;
  if (now < *replica.removal_time) return false;
  const MemberReport member =
      fetch_member_report(assignment.list_addresses(), key_, {.is_from_server = true});
  if (member.get_copy_count() != 2 ||
      !check_same_member(member.find_primary()->identity, *status) ||
      !replica.service->try_stop_server(status->state_id)) {
    return false;
  }
  group_.remove_service(replica.service);
  const auto path = get_replica_path(common_options_.path, replica.site.file_index);
  remove_replica_files(path);
  spdlog::info("{}: is removed, since its replica has moved", path.string());
  return true;
}

Result<void> RingMachine::follow_table(const std::stop_token& stop_token) {
  const std::jthread poller(std::bind_front(&RingMachine::poll_other_machines, this));
  while (sleep_unless_stopped(kApplyPeriod, stop_token)) {
    MachineTable table = record_.get_table();
    if (!table.is_recorded()) {
      for (const RunningReplica& replica : replicas_)
        record_.set_pool_id(
            get_replica_status(*replica.service).value_or(ReplicaStatus()).identity.pool_id);
      continue;
    }
    if (std::exchange(table_, table) != table) apply_table();
    for (auto replica = replicas_.begin(); replica != replicas_.end();)
      replica = try_remove_replica(*replica) ? replicas_.erase(replica) : replica + 1;
    for (uint32_t index = 0; index < table_.partitions.size(); ++index) {
      const auto& sites = table_.partitions[index].replicas;
      const auto site = std::ranges::find(sites, own_machine_, &ReplicaSite::machine);
      // A machine never has two replicas of a partition, not even an outdated one.
      if (site != sites.end() && !has_file_index(site->file_index) &&
          std::ranges::count(replicas_, index, &RunningReplica::partition_index) == 0) {
        add_replica(plan_replica(index, *site));
      }
    }
    TRY(ensure_own_port_open());
  }
  return {};
}

// It sends no table, since a listed machine may have been removed, and wait for another pool.
void RingMachine::poll_other_machines(const std::stop_token& stop_token) {
  pthread_setname_np(pthread_self(), "table-poller");
  for (uint64_t index = generate_random_id(); sleep_unless_stopped(kTablePollPeriod, stop_token);
       ++index) {
    const MachineTable table = record_.get_table();
    std::vector<std::string> machines = table.list_machines();
    // The table of a waiting machine may be that of another pool.
    if (!table.is_recorded()) std::ranges::copy(ring_.machines, std::back_inserter(machines));
    const auto reply =
        exchange_machine_table(machines[index % machines.size()], key_, {}, stop_token);
    if (reply) std::ignore = record_.merge_table(reply->table);
  }
}

}  // namespace poolfs
