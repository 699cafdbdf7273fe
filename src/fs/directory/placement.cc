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

// A subdirectory leaves its parent's partition if that is fuller than another by this fraction.
constexpr double kMaxFullnessDifference = 1.0 / 16;
// The same for its entries. A directory overflows only after 16 names, which take eight times its
// own two entries. So the names of small directories add at most an eighth of the capacity.
constexpr double kMaxEntryDifference = 1.0 / 64;

bool is_letter_or_digit(char character) {
  return (character >= '0' && character <= '9') || (character >= 'a' && character <= 'z') ||
         (character >= 'A' && character <= 'Z');
}

}  // namespace

NameHash hash_name(const Layout& layout, InodeNumber directory, std::string_view name) {
  const auto hash_text = [&](std::string_view text) {
    return XXH3_64bits_withSeed(text.data(), text.size(),
                                layout.get_geometry().hash_seed ^ to_integer(directory)) >>
           32;
  };
  // The 256 subdirectories of a cache's fan-out go round-robin, which is more even than a hash.
  if (uint8_t value = 0;
      name.size() == 2 && std::from_chars(name.begin(), name.end(), value, 16).ptr == name.end()) {
    return {hash_text({}) + value, hash_text({}) + value};
  }
  const uint64_t hash = hash_text(name);
  const std::string_view stem = name.substr(0, name.find('.'));
  const bool has_digest = stem.size() >= kMinDigestLength && stem.size() < name.size() &&
                          std::ranges::all_of(stem, is_letter_or_digit);
  return {has_digest ? hash_text(stem) : hash, hash};
}

PartitionIndex select_name_partition(const Layout& layout, const InodeRecord& directory,
                                     const NameHash& hash) {
  const PartitionIndex home = layout.get_home_partition(directory.number);
  if (!directory.is_distributed()) return home;
  const uint64_t count = layout.get_partition_count();
  if (!directory.has_overflowed()) return PartitionIndex(hash.of_stem % count);
  if (const auto partition = PartitionIndex(hash.of_name % count); partition != home)
    return partition;
  return PartitionIndex((to_integer(home) + 1 + hash.of_name / count % (count - 1)) % count);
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

// The name selects two alternatives, so each attempt loads the same three partitions. With one
// alternative, the other partitions fill as unevenly as by a hash.
Result<PartitionIndex> choose_subdirectory_partition(Context& context, const Inode& parent,
                                                     std::string_view name) {
  const PartitionIndex own = parent.get_partition();
  if (!context.layout.is_partitioned()) return own;
  const uint32_t count = context.layout.get_partition_count();
  const uint64_t hash =
      XXH3_64bits_withSeed(name.data(), name.size(), to_integer(parent.record.number));
  PartitionSet partitions = PartitionSet::make(own);
  for (const uint64_t bits : {hash >> 32, hash & UINT32_MAX})
    partitions.insert(PartitionIndex((to_integer(own) + 1 + bits % (count - 1)) % count));
  const auto usages = TRY(load_partition_usage(context.worker.connection, partitions));
  std::vector<std::pair<double, PartitionIndex>> choices;
  const auto later_partitions = partitions - PartitionSet::make_range(to_integer(own));
  const PerHeap<Usage>& own_usage = usages[usages.size() - later_partitions.size()];
  const bool has_excess_entries = std::ranges::any_of(usages, [&](const PerHeap<Usage>& usage) {
    return compute_entry_fullness(context.layout, own_usage) >
           compute_entry_fullness(context.layout, usage) + kMaxEntryDifference;
  });
  for (const PartitionIndex partition : partitions) {
    const double penalty = partition == own || has_excess_entries ? 0 : kMaxFullnessDifference;
    choices.emplace_back(compute_fullness(context.layout, usages[choices.size()]) + penalty,
                         partition);
  }
  return std::ranges::min(choices).second;
}

Result<bool> needs_fixed_partition(Transaction& txn, InodeNumber directory) {
  if (!txn.get_layout().is_partitioned()) return false;
  // Unvalidated parents can form a cycle.
  for (uint32_t depth = 0; depth <= kMaxAncestorCount; ++depth) {
    const TableEntry entry = TRY(find_entry(txn, {RecordKind::kInode, directory}));
    if (!entry.is_present) break;
    const InodeRecord record = TRY(decode_inode(txn.get_layout(), entry.record)).record;
    if (!record.is_distributed() || record.has_overflowed()) break;
    if (directory == kRootInode) return false;
    directory = record.parent;
  }
  return true;
}

}  // namespace poolfs
