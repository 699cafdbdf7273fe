// readdir: takes the cut, scans the overlay entries and merges those of the base image.
#include <algorithm>
#include <unordered_set>

#include "fs/listing_pages.h"
#include "fs/listing_scan.h"
#include "host/retire_ring.h"

namespace poolfs {
namespace {

// Loading every ring costs more than listing a small directory, which rarely changes meanwhile.
constexpr uint32_t kMaxHeightWithoutRings = 2;

Result<uint32_t> load_parent_serial_number(Context& context, const InodeRecord& directory) {
  if (is_base_inode(directory.parent)) return get_base_serial_number(directory.parent);
  const auto parent = load_unsettled_inode(context, directory.parent);
  // Only a removed directory can outlive its parent.
  if (!parent && parent.error().code == ESTALE && directory.is_orphan()) {
    return directory.get_serial_number();
  }
  return parent.map([](const Inode& inode) { return inode.record.get_serial_number(); });
}

Listing make_listing(const Cut& cut, std::vector<DirectoryEntry> entries) {
  return {cut.parent, std::move(entries), cut.serial_number, cut.parent_serial_number};
}

// Validation is the second collect that makes the lanes one snapshot.
Result<Cut> load_cut(Context& context, InodeNumber number) {
  Transaction& txn = context.txn;
  const Inode directory = TRY(load_directory(context, number));
  Cut cut{directory.record.parent, directory.record.is_orphan(),
          directory.record.get_serial_number(),
          TRY(load_parent_serial_number(context, directory.record))};
  if (cut.is_removed || !directory.is_in_overlay()) return cut;
  const auto lanes = TRY(load_lanes(context, directory));
  for (const LaneTableEntry& lane : lanes) {
    txn.refresh(get_lane_word(context.layout, lane.line, kLaneVersionWord), kWordsPerLine);
  }
  const auto add_comparison = [&](PoolOffset address) -> Result<uint64_t> {
    cut.comparisons.push_back(
        PoolOperation::make_compare(address, TRY(txn.load_original(address))));
    return cut.comparisons.back().expected.value;
  };
  TRY(add_comparison(get_inode_word(context.layout, directory, kLaneTableWord)));
  for (const LaneTableEntry& lane : lanes) {
    cut.lane_versions.push_back(
        TRY(add_comparison(get_lane_word(context.layout, lane.line, kLaneVersionWord))));
    const auto root =
        LaneRoot::decode(TRY(txn.load(get_lane_word(context.layout, lane.line, kLaneRootWord))));
    if (root.height > kMaxListingHeight)
      return make_error(EIO, "a listing tree has height {}", root.height);
    if (root.height > 0) cut.roots.push_back({root.page, root.height});
  }
  return cut;
}

Result<void> merge_base_entries(const ImageReader& image, Channel& channel, InodeNumber directory,
                                std::vector<DirectoryEntry>& entries) {
  std::vector<DirectoryEntry> base_entries =
      TRY(image.list_entries(channel, TRY(image.read_inode(channel, directory))));
  std::unordered_set<std::string_view> overlay_names;
  for (const DirectoryEntry& entry : entries) overlay_names.insert(entry.name);
  std::erase_if(base_entries,
                [&](const DirectoryEntry& entry) { return overlay_names.contains(entry.name); });
  std::erase_if(entries, [](const DirectoryEntry& entry) { return entry.inode == kNoInode; });
  std::ranges::move(base_entries, std::back_inserter(entries));
  return {};
}

// Fails with kConflict if it must start again with `uses_rings`.
Result<Listing> take_snapshot(Volume& volume, const Caller& caller, InodeNumber directory,
                              bool uses_rings) {
  std::vector<RingState> rings;
  if (uses_rings) rings = TRY(volume.run_with_channel(caller.stop_token, load_ring_states));
  Cut cut = TRY(volume.run(caller, Access::kRead,
                           [&](Context& context) { return load_cut(context, directory); }));
  if (cut.is_removed) return make_listing(cut, {});
  if (!uses_rings && std::ranges::any_of(cut.roots, [](const auto& root) {
        return root.height > kMaxHeightWithoutRings;
      })) {
    return make_error(kConflict);
  }

  auto listing =
      volume.run_with_channel(caller.stop_token, [&](Channel& channel) -> Result<Listing> {
        auto entries = scan_listing(channel, directory, cut, rings);
        if (!entries && entries.error().code == kConflict)
          channel.add_count(Counter::kListingRestarts);
        if (entries && is_base_inode(directory))
          TRY(merge_base_entries(volume.get_image(), channel, directory, *entries));
        return make_listing(cut, TRY(std::move(entries)));
      });
  // The whiteouts of a removed directory are freed without passing through a ring.
  if (listing && is_base_inode(directory) && !cut.roots.empty()) {
    TRY(volume.run(caller, Access::kRead, [&](Context& context) {
      return load_inode(context, directory).map([](const Inode&) {});
    }));
  }
  return listing;
}

}  // namespace

Result<Listing> FileSystem::list_directory(const Caller& caller, InodeNumber directory) {
  for (bool uses_rings = false;; uses_rings = true) {
    auto listing = take_snapshot(*volume_, caller, directory, uses_rings);
    if (listing || listing.error().code != kConflict) return listing;
    if (caller.stop_token.stop_requested()) return make_error(EINTR);
  }
}

}  // namespace poolfs
