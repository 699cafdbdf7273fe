// The members of FileSystem that are not operations on files.
#include "fs/lifecycle/joined_volume.h"
#include "fs/mount_support.h"
#include "fs/reclaim/reclaim.h"
#include "fs/reclaim/space_usage.h"

namespace poolfs {

Result<std::unique_ptr<FileSystem>> FileSystem::join(std::shared_ptr<Pool> pool,
                                                     const FileSystemOptions& options) {
  Environment& environment =
      options.environment != nullptr ? *options.environment : get_system_environment();
  auto joined = TRY(JoinedVolume::join(TRY(attach_pool(std::move(pool), environment)), options));
  return std::unique_ptr<FileSystem>(new FileSystem(std::move(joined)));
}

FileSystem::FileSystem(std::unique_ptr<JoinedVolume> joined)
    : joined_(std::move(joined)), volume_(&joined_->volume) {}
FileSystem::~FileSystem() = default;

Result<SpaceUsage> FileSystem::get_space_usage(const Caller& caller) {
  return volume_->run_with_connection(caller.stop_token, load_space_usage);
}

Result<void> FileSystem::reclaim_space(ReclaimScope scope) {
  const Result<void> result = reclaim_pool(*volume_, {}, scope);
  return result ? result : translate_error(result.error(), {});
}

Result<void> FileSystem::run_maintenance() { return joined_->maintenance.run_all_tasks(); }

void FileSystem::begin_leave() { volume_->get_membership().begin_leave(); }

Timestamp FileSystem::get_time() const { return volume_->get_clock().get_time(); }

uint64_t FileSystem::get_counter(Counter counter) const {
  if (counter == Counter::kReclaimedInodes) return volume_->get_reclaimed_inode_count();
  return volume_->get_membership().get_counter(counter);
}

uint32_t FileSystem::get_host_index() const {
  return static_cast<uint32_t>(volume_->get_membership().get_host_index());
}

uint64_t FileSystem::get_pool_id() const { return volume_->get_layout().get_geometry().hash_seed; }

bool MountSupport::is_leaving(const FileSystem& file_system) {
  return file_system.volume_->get_membership().is_leaving();
}

uint32_t MountSupport::get_space_sample_cost(const FileSystem& file_system) {
  constexpr uint32_t kWorkersPerUnit = 2048;
  constexpr uint32_t kPartitionsPerUnit = 8;
  const Layout& layout = file_system.volume_->get_layout();
  return layout.is_partitioned() ? divide_up(layout.get_partition_count(), kPartitionsPerUnit)
                                 : divide_up(layout.get_worker_count(), kWorkersPerUnit);
}

TrafficMeter& MountSupport::start_traffic_recording(FileSystem& file_system) {
  return file_system.volume_->get_traffic_recorder().start_recording();
}

void MountSupport::record_tree_error(FileSystem& file_system, uint16_t tree) {
  Volume& volume = *file_system.volume_;
  TrafficRecorder& recorder = volume.get_traffic_recorder();
  if (tree == 0 || !recorder.is_recording()) return;
  recorder.get_tree_meter(volume.get_tree_counters(), tree).record_request({}, 0, true);
}

Result<std::vector<SpaceUsage>> MountSupport::load_partition_spaces(FileSystem& file_system,
                                                                    const Caller& caller) {
  return file_system.volume_->run_with_connection(caller.stop_token, poolfs::load_partition_spaces);
}

Result<Usage> MountSupport::load_host_record_usage(FileSystem& file_system, const Caller& caller) {
  const auto hosts =
      TRY(file_system.volume_->run_with_connection(caller.stop_token, load_host_table));
  Usage usage;
  usage.capacity = hosts.size();
  for (const HostWords& host : hosts) usage.used += host.get_record().state != HostState::kFree;
  return usage;
}

std::chrono::milliseconds MountSupport::get_lease(const FileSystem& file_system) {
  return std::chrono::milliseconds(
      file_system.volume_->get_layout().get_geometry().lease_milliseconds);
}

std::chrono::nanoseconds MountSupport::get_heartbeat_age(const FileSystem& file_system) {
  return file_system.volume_->get_membership().get_heartbeat_age();
}

Result<bool> MountSupport::confirm_lease(FileSystem& file_system, const Caller& caller) {
  Membership& membership = file_system.volume_->get_membership();
  const auto has_recent_heartbeat = [&] {
    return membership.get_heartbeat_age() < get_lease(file_system) / 2;
  };
  if (!has_recent_heartbeat()) return false;
  // A monitor loads the record before the heartbeat. So the new stamp makes each expiry fail that
  // an older heartbeat has caused.
  const auto rewrite_record = [](ReconnectingConnection& connection) -> Result<bool> {
    PoolContext& pool_context = connection.get_pool_context();
    const Word word =
        TRY(load_word(connection, connection.get_layout().get_host_word(*pool_context.host)));
    const auto record = HostRecord::decode(word.value);
    if (record.state != HostState::kLive || record.incarnation != pool_context.incarnation)
      return false;
    return change_host_state(connection, *pool_context.host, word, HostState::kLive);
  };
  return TRY(file_system.volume_->run_with_connection(caller.stop_token, rewrite_record)) &&
         has_recent_heartbeat();
}

void MountSupport::set_read_only(FileSystem& file_system, bool is_read_only) {
  file_system.volume_->set_read_only(is_read_only);
}

Result<std::string> FileSystem::find_host_name(const Caller& caller, uint32_t host_id) {
  return volume_->run_with_connection(caller.stop_token, [=](ReconnectingConnection& connection) {
    return poolfs::find_host_name(connection, host_id);
  });
}

bool FileSystem::is_remote() const { return volume_->is_remote(); }

std::vector<ServerStatus> FileSystem::get_server_statuses() const {
  return volume_->get_membership().get_pool_context().pool->get_server_statuses();
}

Result<void> FileSystem::set_description(std::string_view description) {
  Membership& membership = volume_->get_membership();
  membership.set_description(description);
  Result<void> result = membership.write_description({});
  if (result || !result.error().is_outage || membership.is_leaving()) return result;
  // A mount sets its description when programs already use it. An error would end the mount, so the
  // write is deferred until the outage is over.
  volume_->defer_cleanup(std::bind_front(&Membership::write_description, &membership));
  return {};
}

}  // namespace poolfs
