#include "fs/eviction/inode_lookup.h"

namespace poolfs {
namespace {

constexpr size_t kLookupsPerBatch = 64;

}  // namespace

Result<std::vector<LocatedInode>> find_inodes(Transaction& txn,
                                              std::span<const EntryKey> all_keys) {
  std::vector<LocatedInode> inodes;
  for (size_t batch_size = kLookupsPerBatch; inodes.size() < all_keys.size();) {
    auto keys =
        all_keys.subspan(inodes.size(), std::min(all_keys.size() - inodes.size(), batch_size));
    const size_t found_count = inodes.size();
    const auto result = run_transaction(txn, [&]() -> Result<void> {
      if (txn.get_conflict_count() > 0) keys = keys.first(divide_up(keys.size(), 2));
      if (txn.get_connection().is_remote()) TRY(fetch_entries(txn, keys));
      inodes.resize(found_count);
      for (const EntryKey& key : keys) {
        const TableEntry entry = TRY(find_entry(txn, key));
        LocatedInode& inode = inodes.emplace_back();
        if (!entry.is_present) continue;
        if (const auto decoded = decode_inode(txn.get_layout(), entry.record)) {
          inode = {decoded->record, entry.slot,
                   decoded->record.is_distributed()
                       ? TRY(decode_directory_copy(entry.record)).header.count_line
                       : 0};
        }
      }
      return {};
    });
    if (result) continue;
    if (!is_corruption(result)) return tl::make_unexpected(result.error());
    inodes.resize(found_count);
    if (std::exchange(batch_size, 1) == 1) inodes.emplace_back();
  }
  return inodes;
}

Result<std::vector<LocatedInode>> find_inodes(Transaction& txn,
                                              std::span<const InodeNumber> numbers) {
  std::vector<EntryKey> keys;
  for (const InodeNumber number : numbers) keys.push_back({RecordKind::kInode, number});
  return find_inodes(txn, keys);
}

PartitionIndex get_name_partition(const Layout& layout, const DecodedName& name) {
  const uint64_t page = name.record.listing_page;
  // The name may be torn.
  return layout.get_partition(Heap::kPage, std::min(page, layout.get_unit_count(Heap::kPage) - 1));
}

Result<LocatedInode> find_current_inode(Transaction& txn, const DecodedName& name) {
  auto result = run_transaction(txn, [&]() -> Result<LocatedInode> {
    TableEntry entry = TRY(find_entry(txn, {RecordKind::kName, name.record.parent, name.name,
                                            get_name_partition(txn.get_layout(), name)}));
    if (!entry.is_present) return LocatedInode{};
    const InodeNumber number = TRY(decode_name(entry.record)).record.inode;
    entry = TRY(find_entry(txn, {RecordKind::kInode, number}));
    if (!entry.is_present) return LocatedInode{};
    return LocatedInode{TRY(decode_inode(txn.get_layout(), entry.record)).record, entry.slot};
  });
  return is_corruption(result) ? LocatedInode{} : result;
}

}  // namespace poolfs
