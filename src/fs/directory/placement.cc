#include "fs/directory/placement.h"

#include <xxhash.h>

#include <algorithm>
#include <charconv>

#include "common/text.h"
#include "fs/inode/permissions.h"

namespace poolfs {
namespace {

// A stem of this length is a digest. Tools write `DIGEST.SUFFIX` and rename it to `DIGEST`.
constexpr size_t kMinDigestLength = 24;

bool is_letter_or_digit(char character) {
  return (character >= '0' && character <= '9') || (character >= 'a' && character <= 'z') ||
         (character >= 'A' && character <= 'Z');
}

}  // namespace

PartitionIndex hash_name_to_partition(const Layout& layout, InodeNumber directory,
                                      std::string_view name) {
  const uint64_t seed = layout.get_geometry().hash_seed ^ to_integer(directory);
  const std::string_view stem = name.substr(0, name.find('.'));
  // The 256 subdirectories of a cache's fan-out go round-robin, which is more even than a hash.
  uint8_t value = 0;
  if (name.size() == 2 && std::from_chars(name.begin(), name.end(), value, 16).ptr == name.end()) {
    name = {};
  } else {
    value = 0;
    if (stem.size() >= kMinDigestLength && std::ranges::all_of(stem, is_letter_or_digit))
      name = stem;
  }
  const uint64_t hash = XXH3_64bits_withSeed(name.data(), name.size(), seed) >> 32;
  return PartitionIndex((hash + value) % layout.get_partition_count());
}

Result<Inode> load_parent(Context& context, InodeNumber directory, std::string_view name) {
  if (!context.layout.is_partitioned()) return load_directory(context, directory);
  return load_directory(context, directory,
                        hash_name_to_partition(context.layout, directory, name));
}

Result<Inode> load_path_start(Context& context, InodeNumber directory, std::string_view path) {
  if (!is_known_distributed(context, directory)) return load_directory(context, directory);
  const DistributedDirectories& known = context.volume.get_distributed_directories();
  InodeNumber parent = directory;
  for (auto name = take_name(path); !name.empty(); name = take_name(path)) {
    const std::optional<InodeNumber> child = known.find_child(parent, name);
    if (!child)
      return load_directory(context, directory,
                            hash_name_to_partition(context.layout, parent, name));
    parent = *child;
  }
  return load_directory(context, directory, choose_random_partition(context));
}

// Every commit that gives a directory a name, or takes it, writes all copies. So one copy shows
// that the name exists as surely as the name record does.
Result<std::optional<Inode>> find_distributed_child(Context& context, const Inode& parent,
                                                    std::string_view name) {
  if (!context.layout.is_partitioned()) return std::nullopt;
  DistributedDirectories& known = context.volume.get_distributed_directories();
  const std::optional<InodeNumber> number = known.find_child(parent.record.number, name);
  if (!number) return std::nullopt;
  TRY(check_permission(context.caller, parent, X_OK));
  Result<Inode> child = load_inode(context, *number, parent.get_partition());
  if (child || child.error().code != ESTALE) {
    const Inode copy = TRY(std::move(child));
    if (copy.record.link_count > 0 && copy.record.parent == parent.record.number &&
        copy.name == name) {
      return copy;
    }
  }
  known.remove_child(parent.record.number, name);
  return std::nullopt;
}

}  // namespace poolfs
