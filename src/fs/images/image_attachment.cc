#include "fs/images/image_attachment.h"

#include "fs/data/extent_tree.h"
#include "fs/directory/names.h"
#include "fs/directory/unnamed_file.h"
#include "fs/eviction/eviction_mark.h"
#include "fs/images/image_list.h"
#include "fs/inode/permissions.h"
#include "fs/transfer_support.h"
#include "poolfs/admin.h"

namespace poolfs {
namespace {

class UnnamedFileReader final : public PoolReader {
 public:
  UnnamedFileReader(File& file, const Caller& caller) : file_(file), caller_(caller) {}

  Result<void> read_bytes(PoolOffset offset, std::span<std::byte> output) override {
    if (TRY(file_.read(caller_, to_integer(offset), output)) == output.size()) return {};
    return make_error(EINVAL, "the image is shorter than its header states");
  }

 private:
  File& file_;
  const Caller& caller_;
};

// Returns the record, as far as the file determines it.
Result<ImageRecord> write_image_file(File& file, const Caller& caller, const ImageSource& source) {
  const auto write_bytes = [&](uint64_t offset, std::span<const std::byte> bytes) -> Result<void> {
    // A short write hides its error, which the next one returns.
    for (size_t start = 0; start < bytes.size();)
      start += TRY(file.write(caller, offset + start, bytes.subspan(start)));
    return {};
  };
  const uint64_t size = TRY(source(write_bytes)).size;
  UnnamedFileReader reader(file, caller);
  const auto image = TRY(ImageReader::open(reader, {PoolOffset{0}, size}, /*cache_size=*/0));
  TRY(image->validate(reader));
  if (!TRY(image->read_inode(reader, kRootInode)).attributes.is_sealed)
    return make_error(EINVAL, "the root of the image is not sealed");
  return ImageRecord{.file = file.get_initial_attributes().inode,
                     .size = size,
                     .inode_count = static_cast<uint32_t>(image->get_inode_count())};
}

Result<Name> find_new_image_name(Context& context, const Inode& directory,
                                 std::string_view entry_name) {
  const Name name = TRY(find_name(context, directory, entry_name));
  if (name.exists()) return make_error(EEXIST);
  TRY(check_may_create(context.caller, directory));
  if (directory.record.cache_tree != 0)
    return make_error(EXDEV, "an image cannot be added to a cache tree");
  if (!directory.record.has_flag(kPinned))
    return make_error(EINVAL, "the directory of an image must be pinned; run `poolfs pin` on it");
  return name;
}

Result<InodeNumber> publish_image(Context& context, ImageRecord record,
                                  std::string_view entry_name) {
  Inode directory = TRY(load_directory(context, record.directory));
  Name name = TRY(find_new_image_name(context, directory, entry_name));
  // R2: an unpin of the directory writes this word too.
  TRY(context.txn.add_to_write_set(context.layout.get_pin_word()));
  Inode file = TRY(load_inode(context, record.file));
  TRY(add_first_link(context, file));
  file.record.set_flag(kImmutable);
  TRY(split_large_root(context, file));
  TRY(store_inode(context, file));
  TRY(insert_image_record(context, record));
  Inode root;
  root.record = {.number = record.get_inode_number(kRootInode), .mode = S_IFDIR};
  root.image_serial_number = record.root_serial_number;
  TRY(bind_name(context, TRY(enter_shard(context, directory)), name, root));
  return root.record.number;
}

// Unlike a reclaimer, this counts hosts in every state: their kernels may have the image's name.
Result<void> require_no_holder(Context& context, InodeNumber file) {
  ReconnectingConnection& connection = context.worker.connection;
  const PartitionIndex partition = context.layout.get_home_partition(file);
  TRY(context.volume.get_hazards().clear_slots(connection, PartitionSet::make(partition)));
  const std::vector<HostWords> hosts = TRY(load_partition_hosts(connection, partition));
  for (uint32_t index = 0; index < hosts.size(); ++index) {
    const HostState state = hosts[index].get_record().state;
    if (state == HostState::kFree) continue;
    const auto is_selected = [index](uint32_t host) { return host == index; };
    if (std::ranges::count(TRY(read_hazard_slots(connection, partition, hosts, is_selected)),
                           file) != 0) {
      return make_error(EBUSY, "host {}, which is {}, uses the image", index,
                        get_host_state_name(state));
    }
  }
  return {};
}

// Returns false if it has only marked the file. A mark that the attempt has loaded precedes its
// scan of the hazard slots.
Result<bool> try_remove_image(Context& context, InodeNumber parent, std::string_view entry_name) {
  context.priority = Priority::kEmergency;
  Inode directory = TRY(load_directory(context, parent));
  Name name = TRY(find_name(context, directory, entry_name));
  if (!name.exists()) return make_error(ENOENT);
  if (get_image_index(name.inode) == 0 || get_number_in_image(name.inode) != kRootInode)
    return make_error(EINVAL, "{} is not the root of an image", entry_name);
  const ImageRecord record = TRY(load_image_record(context.txn, get_image_index(name.inode)));
  Inode file = TRY(load_inode(context, record.file));
  TRY(require_no_holder(context, record.file));
  if (file.record.get_eviction_mark() == 0) {
    TRY(mark_for_eviction(context, file));
    return false;
  }
  const DirectoryShard shard = TRY(enter_shard(context, directory));
  TRY(remove_image_record(context, record));
  TRY(drop_link(context, Name{}, file));  // Its link is in no cache tree.
  TRY(remove_name(context, shard, name));
  return true;
}

}  // namespace

Result<InodeNumber> add_image(FileSystem& file_system, const Caller& caller, InodeNumber directory,
                              std::string_view name, const ImageSource& source) {
  if (!is_superuser(caller)) return make_error(EPERM, "only user 0 can add an image");
  Volume& volume = TransferSupport::get_volume(file_system);
  // The publication checks the name again. This check spares a refused call the copy.
  TRY(volume.run(caller, Access::kRead, [&](Context& context) -> Result<void> {
    TRY(find_new_image_name(context, TRY(load_directory(context, directory)), name));
    return {};
  }));
  File file = TRY(file_system.create_unnamed_file(caller, directory, /*mode=*/0));
  ImageRecord record = TRY(write_image_file(file, caller, source));
  record.directory = directory;
  return volume.run(caller, Access::kWrite,
                    [&](Context& context) { return publish_image(context, record, name); });
}

Result<std::vector<ImageRecord>> list_images(FileSystem& file_system, const Caller& caller) {
  return TransferSupport::get_volume(file_system).run(caller, Access::kRead, load_image_list);
}

Result<File> hold_image(FileSystem& file_system, const Caller& caller, InodeNumber inode) {
  const auto load_record = [&] {
    return TransferSupport::get_volume(file_system)
        .run(caller, Access::kRead, [&](Context& context) {
          return load_image_record(context.txn, get_image_index(inode));
        });
  };
  File file = TRY(file_system.open(caller, TRY(load_record()).file, O_PATH));
  // The open also succeeds for the orphan of a removed image.
  TRY(load_record());
  return file;
}

Result<void> remove_image(FileSystem& file_system, const Caller& caller, InodeNumber directory,
                          std::string_view name) {
  if (!is_superuser(caller)) return make_error(EPERM, "only user 0 can remove an image");
  const auto try_remove = [&](Context& context) {
    return try_remove_image(context, directory, name);
  };
  while (!TRY(TransferSupport::get_volume(file_system).run(caller, Access::kWrite, try_remove))) {
  }
  return {};
}

}  // namespace poolfs
