// The members of FileSystem that are not operations on files.
#include "fs/eviction/evictor.h"
#include "fs/reclaim.h"
#include "fs/space_usage.h"

namespace poolfs {

Result<std::unique_ptr<FileSystem>> FileSystem::join(std::shared_ptr<Pool> pool,
                                                     const FileSystemOptions& options) {
  Environment& environment =
      options.environment != nullptr ? *options.environment : get_system_environment();
  auto volume = TRY(Volume::join(TRY(attach_pool(std::move(pool), environment)), options));
  return std::unique_ptr<FileSystem>(new FileSystem(std::move(volume)));
}

FileSystem::FileSystem(std::unique_ptr<Volume> volume) : volume_(std::move(volume)) {}
FileSystem::~FileSystem() = default;

Result<SpaceUsage> FileSystem::get_space_usage(const Caller& caller) {
  return volume_->run_with_channel(caller.stop_token, load_space_usage);
}

Result<void> FileSystem::reclaim_space(ReclaimScope scope) {
  const Result<void> result = reclaim_pool(*volume_, {}, scope);
  return result ? result : translate_error(result.error(), {});
}

Result<void> FileSystem::run_maintenance() {
  TRY(volume_->send_heartbeat({}));
  TRY(volume_->watch_hosts({}));
  TRY(volume_->exchange_time({}, false));
  TRY(volume_->run_reclaimer({}));
  return volume_->get_evictor().run_rounds({}, /*is_scheduled=*/false);
}

void FileSystem::begin_leave() { volume_->begin_leave(); }

Timestamp FileSystem::get_time() const { return volume_->get_clock().get_time(); }

uint64_t FileSystem::get_counter(Counter counter) const { return volume_->get_counter(counter); }

uint32_t FileSystem::get_host_index() const {
  return static_cast<uint32_t>(volume_->get_host_index());
}

bool FileSystem::is_remote() const { return volume_->is_remote(); }

std::vector<ServerStatus> FileSystem::get_server_statuses() const {
  return volume_->get_server_statuses();
}

Result<void> FileSystem::set_description(std::string_view description) {
  return volume_->set_description(description);
}

}  // namespace poolfs
