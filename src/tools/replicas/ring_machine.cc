#include "tools/replicas/ring_machine.h"

#include <spdlog/spdlog.h>

#include "common/thread/interruptible_sleep.h"
#include "pool/durable/log_file.h"
#include "pool/remote/remote_pool.h"
#include "tools/replicas/stored_files.h"
#include "tools/replicas/table_exchange.h"

namespace poolfs {
namespace {

constexpr std::chrono::milliseconds kApplyPeriod{50};
constexpr std::chrono::seconds kPortRetryDelay{1};

// Does nothing unless the file is of the pool `pool_id`, and needs its log.
void replay_file_log(const std::filesystem::path& path, uint64_t pool_id) {
  const std::optional<Superblock> superblock = read_stored_superblock(path);
  if (!superblock || superblock->geometry.hash_seed != pool_id || check_log_is_detached(path))
    return;
  if (const auto pool = MappedPool::open_path(path); !pool)
    spdlog::warn("{}", describe_error(pool.error()));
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
      own_machine_(record.get_own_machine()),
      own_port_options_(common_options.server) {
  own_port_options_.thread_count = 1;
  scan_files();
}

ReplicaServiceOptions RingMachine::plan_replica(uint32_t partition_index,
                                                uint32_t file_index) const {
  return plan_ring_replica(ring_, table_, partition_index, {own_machine_, file_index},
                           common_options_, key_);
}

bool RingMachine::has_file_index(uint32_t file_index) const {
  return std::ranges::count(replicas_, file_index, &RunningReplica::file_index) != 0;
}

// An accepted file is a pool of its own, and would serve beside a listed replica without a file.
void RingMachine::scan_files() {
  files_.clear();
  for (const auto& [file_index, superblock] : read_stored_superblocks(common_options_.path)) {
    std::optional<uint32_t>& partition_index = files_[file_index];
    if (superblock && superblock->geometry.hash_seed == table_.pool_id &&
        superblock->is_replicated()) {
      partition_index = superblock->label.member_index;
    }
  }
}

std::vector<ReplicaServiceOptions> RingMachine::plan_missing_replicas() const {
  std::vector<ReplicaServiceOptions> replicas;
  std::set<uint32_t> file_indexes;
  for (uint32_t index = 0; index < table_.partitions.size(); ++index) {
    if (std::ranges::count(replicas_, index, &RunningReplica::partition_index) != 0) continue;
    const std::optional<ReplicaSite> site = select_local_site(table_, index, own_machine_, files_);
    if (site && !has_file_index(site->file_index) && file_indexes.insert(site->file_index).second)
      replicas.push_back(plan_replica(index, site->file_index));
  }
  return replicas;
}

Result<void> RingMachine::add_replica(ReplicaServiceOptions options) {
  if (options.file_index == 0) {
    own_port_server_.reset();
    options.server.listener = own_port_options_.listener;
  } else {
    options.server.listener = TRY(open_server_port(options.server));
  }
  const auto service = std::make_shared<ReplicaService>(options, key_);
  replicas_.push_back({options.member_index.value(), options.file_index, service});
  group_.add_service(service);
  return {};
}

Result<void> RingMachine::start_servers(std::span<const ReplicaServiceOptions> replicas) {
  const bool is_listed = std::ranges::count(table_.list_machines(), own_machine_) != 0;
  if (!is_listed) TRY(check_pool_options());
  TRY(open_own_port());
  for (const ReplicaServiceOptions& options : replicas) {
    // The port of a moved replica must not keep the other replicas from starting.
    const Result<void> result = add_replica(options);
    if (options.file_index < table_.first_moved_file_index && !options.is_leaving) TRY(result);
  }
  if (table_.is_recorded()) store_table();
  TRY(ensure_own_port_served());
  for (const RunningReplica& replica : replicas_) TRY(replica.service->restart_server());
  if (!is_listed) spdlog::info("has no replica, and waits for `poolfs machine add`");
  if (!table_.is_recorded()) return {};
  // After a kill, the replication feature of a file may be only in its log.
  for (const auto& [file_index, partition_index] : files_) {
    if (!has_file_index(file_index))
      replay_file_log(get_replica_path(common_options_.path, file_index), table_.pool_id);
  }
  scan_files();
  start_missing_replicas();
  report_unserved_files();
  return {};
}

void RingMachine::start_missing_replicas() {
  const auto now = std::chrono::steady_clock::now();
  if (now < port_retry_time_) return;
  for (const ReplicaServiceOptions& options : plan_missing_replicas()) {
    const Result<void> result = add_replica(options);
    if (result) continue;
    port_retry_time_ = now + kPortRetryDelay;
    if (reported_file_indexes_.insert(options.file_index).second)
      spdlog::error("{}: {}; retrying", options.path.string(), describe_error(result.error()));
  }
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

void RingMachine::report_unserved_files() const {
  for (const auto& [file_index, partition_index] : files_) {
    const std::string path = get_replica_path(common_options_.path, file_index);
    if (has_file_index(file_index)) continue;
    if (own_machine_.empty()) {
      spdlog::warn(
          "{}: is not served until a name of the machine table resolves to this machine, or "
          "--this-machine gives its name",
          path);
    } else {
      spdlog::warn("{}: is not served, since {}", path,
                   partition_index ? "another file or port belongs to its partition"
                                   : "it is no intact replica of this pool");
    }
  }
}

// The name of this machine determines the address family.
Result<void> RingMachine::open_own_port() {
  const std::string address = own_machine_.empty()
                                  ? get_unnamed_address()
                                  : choose_listen_address(own_machine_, table_.list_machines());
  std::shared_ptr<Listener>& listener = own_port_options_.listener;
  if (std::exchange(own_port_options_.listen_address, address) == address && listener) return {};
  own_port_server_.reset();
  listener.reset();
  listener = TRY(open_server_port(own_port_options_));
  record_.set_listen_address(listener->get_address());
  return {};
}

Result<void> RingMachine::ensure_own_port_served() {
  if (!own_port_server_ && !has_file_index(0))
    own_port_server_ = TRY(MemoryServer::start(nullptr, own_port_options_));
  return {};
}

// Without the file, the next start gets the table from another machine.
void RingMachine::store_table() const {
  if (const Result<void> result = record_.store_table(table_); !result)
    spdlog::error("{}", describe_error(result.error()));
}

Result<void> RingMachine::apply_table(MachineTable table, std::string own_machine) {
  table_ = std::move(table);
  if (table_.is_recorded()) store_table();
  const bool had_name = !std::exchange(own_machine_, std::move(own_machine)).empty();
  if (!had_name) TRY(open_own_port());
  scan_files();
  for (const RunningReplica& replica : replicas_) {
    if (replica.partition_index < table_.partitions.size())
      replica.service->update_options(plan_replica(replica.partition_index, replica.file_index));
  }
  return {};
}

bool RingMachine::try_remove_replica(RunningReplica& replica) {
  const bool has_partition = replica.partition_index < table_.partitions.size();
  const bool is_leaving =
      !has_partition || std::ranges::count(table_.partitions[replica.partition_index].replicas,
                                           ReplicaSite{own_machine_, replica.file_index}) == 0;
  const auto status = is_leaving ? replica.service->get_status() : std::nullopt;
  // A server that has reached no machine at its start has guessed the placement from --machines.
  if (status && status->record.state == FileState::kAbsent) {
    if (!replica.service->try_stop_server(status->state_id)) return false;
    group_.remove_service(replica.service);
    return true;
  }
  if (!has_partition || !status || !status->is_idle()) {
    replica.removal_time.reset();
    return false;
  }
  const auto now = std::chrono::steady_clock::now();
  if (!replica.removal_time) replica.removal_time = now + kRemovalDelay;
  if (now < *replica.removal_time) return false;
  const MemberReport member =
      fetch_partition_report(table_, replica.partition_index, key_, {.is_from_server = true});
  replica.removal_time = std::chrono::steady_clock::now() + kRemovalDelay;
  if (!can_remove_replica(*status, own_machine_, table_.partitions[replica.partition_index],
                          member) ||
      !replica.service->try_stop_server(status->state_id))
    return false;
  group_.remove_service(replica.service);
  const auto path = get_replica_path(common_options_.path, replica.file_index);
  if (const Result<void> result = remove_replica_files(path)) {
    spdlog::info("{}: is outdated, and is removed, since its replica has moved", path.string());
  } else {
    spdlog::warn("{}", result.error().message);
  }
  return true;
}

Result<void> RingMachine::follow_table(const std::stop_token& stop_token) {
  const std::jthread poller(
      std::bind_front(poll_machine_tables, std::ref(record_), std::cref(ring_), key_));
  const std::jthread sender(
      std::bind_front(inform_empty_partners, std::ref(record_), std::ref(group_), key_));
  while (sleep_unless_stopped(kApplyPeriod, stop_token)) {
    MachineTable table = record_.get_table();
    if (table != table_) record_.resolve_own_machine();
    if (std::string name = record_.get_own_machine(); table != table_ || name != own_machine_)
      TRY(apply_table(std::move(table), std::move(name)));
    for (auto replica = replicas_.begin(); replica != replicas_.end();) {
      if (!table_.is_recorded()) {
        record_.set_pool_id(
            replica->service->get_status().value_or(ReplicaStatus()).identity.pool_id);
      } else if (try_remove_replica(*replica)) {
        files_.erase(replica->file_index);
        replica = replicas_.erase(replica);
        TRY(ensure_own_port_served());
        continue;
      }
      ++replica;
    }
    start_missing_replicas();
    TRY(ensure_own_port_served());
  }
  return {};
}

}  // namespace poolfs
