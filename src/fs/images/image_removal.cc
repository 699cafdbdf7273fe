// The part of image_attachment.h that removes an image.
#include "fs/directory/names.h"
#include "fs/eviction/eviction_mark.h"
#include "fs/images/holder_records.h"
#include "fs/images/image_attachment.h"
#include "fs/images/image_list.h"
#include "fs/inode/permissions.h"
#include "fs/transfer_support.h"
#include "poolfs/admin.h"

namespace poolfs {
namespace {

// Unlike a reclaimer, this counts hosts in every state: their kernels may have the image's name.
Result<std::vector<ImageUser>> load_image_users(Context& context, const ImageRecord& image,
                                                size_t max_count) {
  std::vector<ImageUser> users;
  if (image.is_revoked()) return users;
  ReconnectingConnection& connection = context.worker.connection;
  const PartitionIndex partition = context.layout.get_home_partition(image.file);
  TRY(context.volume.get_hazards().clear_slots(connection, PartitionSet::make(partition)));
  const std::vector<HostWords> hosts = TRY(load_partition_hosts(connection, partition));
  const auto is_used_by = [&](uint32_t first_index, uint32_t end_index) -> Result<bool> {
    const auto is_selected = [&](uint32_t index) {
      return index >= first_index && index < end_index &&
             hosts[index].get_record().state != HostState::kFree;
    };
    return std::ranges::count(TRY(read_hazard_slots(connection, partition, hosts, is_selected)),
                              image.file) != 0;
  };
  // One round trip covers all hosts, unless there is a user to name.
  if (!TRY(is_used_by(0, hosts.size()))) return users;
  for (uint32_t index = 0; index < hosts.size() && users.size() < max_count; ++index) {
    if (TRY(is_used_by(index, index + 1)))
      users.push_back({index, hosts[index].get_record().state});
  }
  return users;
}

Result<ImageRecord> load_named_image(Context& context, const Name& name) {
  if (!name.exists()) return make_error(ENOENT);
  if (get_image_index(name.inode) == 0 || get_number_in_image(name.inode) != kRootInode)
    return make_error(EINVAL, "{} is not the root of an image", name.entry_name);
  return load_image_record(context.txn, get_image_index(name.inode));
}

// Returns false if it has only marked the file. A mark that the attempt has loaded precedes its
// scan of the hazard slots.
Result<bool> try_unlink_file(Context& context, const ImageRecord& image) {
  Result<Inode> file = load_inode(context, image.file);
  for (const ImageUser& user : TRY(load_image_users(context, image, 1))) {
    return make_error(EBUSY, "host {}, which is {}, uses the image", user.host_index,
                      get_host_state_name(user.state));
  }
  // Nobody can open a file whose record is damaged. `fsck --repair` frees it once it has no link.
  if (is_corruption(file)) return true;
  // A mount stores this time before it clears its hazard slot. `image add` sets an earlier one.
  const InodeTimes times = TRY(load_times(context, TRY(file)));
  const std::chrono::nanoseconds age(context.get_time() - times[kAccessTimeWord]);
  if (times[kAccessTimeWord] > times[kChangeTimeWord] && image.idle_seconds != 0 &&
      age < std::chrono::seconds(image.idle_seconds)) {
    return make_error(EBUSY, "a mount has used the image within the last {} s", image.idle_seconds);
  }
  if (file->record.get_eviction_mark() == 0) {
    TRY(mark_for_eviction(context, *file));
    return false;
  }
  TRY(drop_link(context, Name{}, *file));  // Its link is in no cache tree.
  return true;
}

// Returns false if it must be repeated.
Result<bool> try_remove_image(Context& context, InodeNumber parent, std::string_view entry_name,
                              std::optional<uint32_t> image_index) {
  context.priority = Priority::kEmergency;
  Inode directory = TRY(load_directory(context, parent));
  Name name = TRY(find_name(context, directory, entry_name));
  ImageRecord image = TRY(load_named_image(context, name));
  if (image_index && image.index != *image_index) return make_error(ESTALE);
  if (!image.is_revoked() && !TRY(try_unlink_file(context, image))) return false;
  bool has_holder = false;
  for (const HolderShard& shard : TRY(load_holder_shards(context.txn, image.index))) {
    has_holder |= !shard.holders.empty();
    if (has_holder && image.is_revoked()) return true;
    TRY(add_entry_to_write_set(context.txn, shard.entry));
  }
  if (has_holder) {
    image.state = ImageState::kRevoked;
    image.file = kNoInode;
    image.block_count = 0;
    TRY(store_image_record(context, image));
    return true;
  }
  const DirectoryShard shard = TRY(enter_shard(context, directory, name.partition));
  TRY(remove_image_record(context, image));
  TRY(remove_name(context, shard, name));
  return true;
}

}  // namespace

Result<ImageRecord> find_image(FileSystem& file_system, const Caller& caller, InodeNumber directory,
                               std::string_view name) {
  return TransferSupport::get_volume(file_system)
      .run(caller, Access::kRead, [&](Context& context) -> Result<ImageRecord> {
        return load_named_image(
            context, TRY(find_name(context, TRY(load_directory(context, directory)), name)));
      });
}

Result<std::vector<ImageUser>> list_image_users(FileSystem& file_system, const Caller& caller,
                                                const ImageRecord& image) {
  return TransferSupport::get_volume(file_system).run(caller, Access::kRead, [&](Context& context) {
    return load_image_users(context, image, kMaxHostCount);
  });
}

Result<void> retire_image(FileSystem& file_system, const Caller& caller, uint32_t image_index,
                          std::chrono::seconds idle_time) {
  if (!is_superuser(caller)) return make_error(EPERM, "only user 0 can remove an image");
  const auto store_state = [&](Context& context) -> Result<void> {
    context.priority = Priority::kEmergency;
    ImageRecord image = TRY(load_image_record(context.txn, image_index));
    if (image.is_revoked()) return {};
    image.state = ImageState::kRetiring;
    image.idle_seconds = static_cast<uint32_t>(std::min<int64_t>(idle_time.count(), UINT32_MAX));
    return store_image_record(context, image);
  };
  return TransferSupport::get_volume(file_system).run(caller, Access::kWrite, store_state);
}

Result<void> remove_image(FileSystem& file_system, const Caller& caller, InodeNumber directory,
                          std::string_view name, std::optional<uint32_t> image_index) {
  if (!is_superuser(caller)) return make_error(EPERM, "only user 0 can remove an image");
  const auto try_remove = [&](Context& context) {
    return try_remove_image(context, directory, name, image_index);
  };
  while (!TRY(TransferSupport::get_volume(file_system).run(caller, Access::kWrite, try_remove))) {
  }
  return {};
}

Result<void> complete_image_removal(FileSystem& file_system, const Caller& caller,
                                    const ImageRecord& image) {
  Result<void> result =
      find_image_name(file_system, caller, image).and_then([&](const std::string& name) {
        return remove_image(file_system, caller, image.directory, name, image.index);
      });
  // Another host was first, or this one is read-only and leaves the name to the next removal.
  if (!result && (result.error().code == ESTALE || result.error().code == ENOENT ||
                  result.error().code == EROFS))
    return {};
  return result;
}

}  // namespace poolfs
