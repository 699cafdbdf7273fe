#include "fs/images/image_attachment.h"

#include "fs/data/extent_tree.h"
#include "fs/directory/names.h"
#include "fs/directory/unnamed_file.h"
#include "fs/images/eviction_pacer.h"
#include "fs/images/image_list.h"
#include "fs/inode/permissions.h"
#include "fs/transfer_support.h"
#include "host/pool_features.h"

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

// An unnamed file inherits the cache tree of its directory, but no budget counts an image.
Result<void> detach_from_cache_tree(Volume& volume, const Caller& caller, const File& file) {
  if (file.get_initial_attributes().cache_tree == 0) return {};
  return volume.run(caller, Access::kWrite, [&](Context& context) -> Result<void> {
    Inode inode = TRY(load_inode(context, file.get_initial_attributes().inode));
    inode.record.cache_tree = 0;
    return store_inode(context, inode);
  });
}

// Returns the record, as far as the file determines it.
Result<ImageRecord> write_image_file(File& file, const Caller& caller, const ImageSource& source,
                                     EvictionPacer pacer) {
  const auto write_bytes = [&](uint64_t offset, std::span<const std::byte> bytes) -> Result<void> {
    TRY(pacer.wait_before_write(bytes.size()));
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
                                 std::string_view entry_name, CacheTreePolicy policy) {
  const Name name = TRY(find_name(context, directory, entry_name));
  if (name.exists()) return make_error(EEXIST);
  TRY(check_may_create(context.caller, directory));
  if (directory.record.cache_tree != 0 && policy == CacheTreePolicy::kRefuse)
    return make_error(EXDEV, "an image cannot be added to a cache tree");
  if (!directory.record.has_flag(kPinned))
    return make_error(EINVAL, "the directory of an image must be pinned; run `poolfs pin` on it");
  return name;
}

Result<InodeNumber> publish_image(Context& context, ImageRecord record, std::string_view entry_name,
                                  CacheTreePolicy policy) {
  Inode directory = TRY(load_directory(context, record.directory));
  Name name = TRY(find_new_image_name(context, directory, entry_name, policy));
  // R2: an unpin of the directory writes this word too.
  TRY(context.txn.add_to_write_set(context.layout.get_pin_word()));
  Inode file = TRY(load_inode(context, record.file));
  TRY(add_first_link(context, file));
  file.record.set_flag(kImmutable);
  TRY(store_inode(context, file));
  record.block_count = static_cast<uint32_t>(file.record.block_count);
  TRY(insert_image_record(context, record));
  Inode root;
  root.record = {.number = record.get_inode_number(kRootInode), .mode = S_IFDIR};
  root.image_serial_number = record.root_serial_number;
  TRY(bind_name(context, TRY(enter_shard(context, directory, name.partition)), name, root));
  return root.record.number;
}

}  // namespace

Result<InodeNumber> add_image(FileSystem& file_system, const Caller& caller, InodeNumber directory,
                              std::string_view name, const ImageSource& source,
                              CacheTreePolicy policy) {
  if (!is_superuser(caller)) return make_error(EPERM, "only user 0 can add an image");
  Volume& volume = TransferSupport::get_volume(file_system);
  // The publication checks the name again. This check spares a refused call the copy.
  TRY(volume.run(caller, Access::kRead, [&](Context& context) -> Result<void> {
    TRY(find_new_image_name(context, TRY(load_directory(context, directory)), name, policy));
    return {};
  }));
  File file = TRY(file_system.create_unnamed_file(caller, directory, /*mode=*/0));
  TRY(detach_from_cache_tree(volume, caller, file));
  const auto load_usage = [&] {
    return file_system.get_space_usage(caller).map(&SpaceUsage::data_blocks);
  };
  ImageRecord record =
      TRY(write_image_file(file, caller, source, {volume.get_environment(), load_usage}));
  TRY(volume.run_with_connection(caller.stop_token,
                                 [](ReconnectingConnection& connection) -> Result<void> {
                                   while (TRY(enable_features(connection, kAttachedImageFeature)))
                                     continue;
                                   return {};
                                 }));
  record.directory = directory;
  return volume.run(caller, Access::kWrite,
                    [&](Context& context) { return publish_image(context, record, name, policy); });
}

Result<std::vector<ImageRecord>> list_images(FileSystem& file_system, const Caller& caller) {
  return TransferSupport::get_volume(file_system).run(caller, Access::kRead, [](Context& context) {
    return load_image_list(context.txn);
  });
}

Result<std::string> find_image_name(FileSystem& file_system, const Caller& caller,
                                    const ImageRecord& image) {
  for (DirectoryEntry& entry : TRY(file_system.list_directory(caller, image.directory)).entries) {
    if (entry.inode == image.get_inode_number(kRootInode)) return std::move(entry.name);
  }
  return make_error(ESTALE);
}

Result<File> hold_image(FileSystem& file_system, const Caller& caller, InodeNumber inode) {
  const auto load_record = [&] {
    return TransferSupport::get_volume(file_system)
        .run(caller, Access::kRead, [&](Context& context) {
          return load_readable_image_record(context.txn, get_image_index(inode));
        });
  };
  File file = TRY(file_system.open(caller, TRY(load_record()).file, O_PATH));
  // The open also succeeds for the orphan of a removed image.
  TRY(load_record());
  return file;
}

}  // namespace poolfs
