// A walk misses what moves from a directory that it has not listed into one that it has. So the
// inodes are listed first, and the walk is repeated until each of them has been seen or removed.
#include "tools/transfer/export_names.h"

#include <sys/stat.h>

#include <map>
#include <unordered_set>

#include "common/thread/parallel_tasks.h"
#include "format/image_record.h"
#include "tools/transfer/export_links.h"

namespace poolfs {
namespace {

constexpr int kMaxWalkCount = 50;
// No walk finds the content of a damaged directory.
constexpr int kMaxWalkCountAfterDamage = 3;

class NameCollector {
 public:
  NameCollector(FileSystem& file_system, bool includes_sealed)
      : file_system_(file_system), includes_sealed_(includes_sealed) {}

  Result<SourceNames> collect_all() {
    names_.scanned_inodes = TRY(TransferSupport::list_inodes(file_system_, {}));
    std::ranges::sort(names_.scanned_inodes, {}, &LinkedInode::inode);
    TRY(load_linked_files());
    int walk_count = 0;
    do {
      TRY(walk_directories());
      if (!names_.directories.contains(kRootInode)) {
        return make_error(EIO, "cannot read the root directory: {}", errors_[kRootInode]);
      }
      assign_paths();
      TRY(verify_linked_files());
      TRY(find_missing_inodes());
    } while ((!missing_inodes_.empty() || !unverified_inodes_.empty()) &&
             ++walk_count < (errors_.empty() && part_errors_.empty() ? kMaxWalkCount
                                                                     : kMaxWalkCountAfterDamage));
    TRY(assign_cache_trees());
    TRY(compare_with_base());
    add_omissions();
    return std::move(names_);
  }

 private:
  struct ListedDirectory {
    InodeNumber inode{};
    InodeNumber parent{};
    std::string name;
  };

  // A file that had several links before the first walk.
  struct LinkedSourceFile {
    LinkedInode* required = nullptr;
    std::optional<LinkVerifier> verifier{};  // Empty if the file is removed or damaged.
    std::optional<size_t> verified_name_count{};
  };

  Result<void> visit_in_parallel(auto& items, const auto& visit) {
    return run_parallel_tasks(items.size(), get_transfer_thread_count(file_system_.is_remote()),
                              [&](size_t index) { return visit(items[index]); });
  }

  Result<void> walk_directories() {
    // A walk from the root alone would lose the whole subtree of each directory that it misses.
    visited_directories_ = missing_directories_;
    visited_directories_.insert(kRootInode);
    visited_directories_.insert(names_.directory_order.begin(), names_.directory_order.end());
    for (const InodeNumber inode : visited_directories_)
      next_level_.push_back({inode, kRootInode, "."});
    while (!next_level_.empty()) {
      const std::vector<ListedDirectory> level = std::exchange(next_level_, {});
      TRY(visit_in_parallel(level, [&](const ListedDirectory& directory) -> Result<void> {
        Result<void> result = visit_directory(directory.inode);
        // An inode whose table slot is damaged seems to be freed, but its name gives EIO.
        if (has_vanished(result))
          result =
              file_system_.lookup({}, directory.parent, directory.name).map([](const auto&) {});
        if (!is_corruption(result)) return has_vanished(result) ? Result<void>() : result;
        const std::lock_guard lock(mutex_);
        errors_[directory.inode] = describe_error(result.error());
        return {};
      }));
    }
    return {};
  }

  // Returns true if `result`, of reading `part` of `directory`, shows damage.
  bool record_damage(const auto& result, InodeNumber directory, std::string_view part) {
    if (!is_corruption(result)) return false;
    const std::lock_guard lock(mutex_);
    part_errors_[{directory, part}] = describe_error(result.error());
    return true;
  }

  Result<std::vector<DirectoryEntry>> list_children(InodeNumber inode) {
    Result<Listing> listing = file_system_.list_directory({}, inode);
    if (record_damage(listing, inode, "the damaged entries"))
      return TransferSupport::list_intact_entries(file_system_, {}, inode);
    return TRY(std::move(listing)).entries;
  }

  Result<void> visit_directory(InodeNumber inode) {
    ArchiveEntry entry{.attributes = TRY(file_system_.get_attributes({}, inode))};
    if (entry.attributes.link_count == 0) return {};
    // An import cannot seal, and the pin is only a part of the seal.
    if (entry.attributes.is_sealed) entry.attributes.is_pinned = false;
    const Result<void> result = export_extended_attributes(file_system_, entry);
    if (!record_damage(result, inode, "the extended attributes")) TRY(result);
    std::vector<DirectoryEntry> children;
    if ((includes_sealed_ && get_image_index(inode) == 0) || !entry.attributes.is_sealed ||
        inode == kRootInode)
      children = TRY(list_children(inode));
    std::ranges::sort(children, {}, &DirectoryEntry::name);

    const std::lock_guard lock(mutex_);
    for (const DirectoryEntry& child : children) {
      if (S_ISDIR(child.type) && visited_directories_.insert(child.inode).second)
        next_level_.push_back({child.inode, inode, child.name});
    }
    const auto [directory, is_new] = names_.directories.try_emplace(inode);
    if (is_new) {
      directory->second = {.entry = std::move(entry), .children = std::move(children)};
    } else {
      add_missing_children(directory->second.children, children);
    }
    return {};
  }

  // An inode keeps the name under which it was seen first, so that each walk makes progress. One
  // that loses its name here is missing in the next walk, which finds its current name.
  void add_missing_children(std::vector<DirectoryEntry>& children,
                            const std::vector<DirectoryEntry>& current_children) const {
    std::vector<DirectoryEntry> additions;
    std::ranges::copy_if(current_children, std::back_inserter(additions), [&](const auto& child) {
      // A new directory may hold a missing inode.
      return missing_inodes_.contains(child.inode) || unverified_inodes_.contains(child.inode) ||
             (S_ISDIR(child.type) && !names_.name_counts.contains(child.inode));
    });
    if (additions.empty()) return;
    std::vector<DirectoryEntry> merged;
    std::ranges::set_union(additions, children, std::back_inserter(merged), {},
                           &DirectoryEntry::name, &DirectoryEntry::name);
    children = std::move(merged);
  }

  // Finds what is reachable from the root, and drops all names but one of a moved directory.
  void assign_paths() {
    names_.name_counts = {{kRootInode, 1}};
    names_.directory_order = {kRootInode};
    names_.directories.at(kRootInode).entry.path = kRootEntryPath;
    for (size_t index = 0; index < names_.directory_order.size(); ++index) {
      const InodeNumber inode = names_.directory_order[index];
      SourceDirectory& directory = names_.directories.at(inode);
      std::erase_if(directory.children, [&](const DirectoryEntry& child) {
        if (!S_ISDIR(child.type)) {
          ++names_.name_counts[child.inode];
          return false;
        }
        const auto subdirectory = names_.directories.find(child.inode);
        const std::string path = directory.entry.path + '/' + child.name;
        if (subdirectory == names_.directories.end()) {
          if (errors_.contains(child.inode)) damaged_paths_[child.inode] = path;
          return true;
        }
        if (!names_.name_counts.emplace(child.inode, 1).second) return true;
        subdirectory->second.entry.path = path;
        subdirectory->second.parent = inode;
        names_.directory_order.push_back(child.inode);
        return false;
      });
    }
  }

  Result<void> load_linked_files() {
    for (LinkedInode& required : names_.scanned_inodes) {
      if (required.name_count > 1) linked_files_.push_back({&required});
    }
    return visit_in_parallel(linked_files_, [&](LinkedSourceFile& file) -> Result<void> {
      const Result<Attributes> attributes = file_system_.get_attributes({}, file.required->inode);
      if (!has_vanished(attributes) && !is_corruption(attributes))
        file.verifier.emplace(TRY(attributes));
      return {};
    });
  }

  // Sets `unverified_inodes_`, and drops the outdated names of the other linked files.
  Result<void> verify_linked_files() {
    unverified_inodes_.clear();
    std::unordered_map<InodeNumber, LinkNames> names_by_inode;
    for (const LinkedSourceFile& file : linked_files_) {
      // A verified file can lose a name to another inode.
      if (file.verifier && file.verified_name_count != names_.get_name_count(file.required->inode))
        names_by_inode.try_emplace(file.required->inode);
    }
    for (const InodeNumber directory : names_.directory_order) {
      for (const DirectoryEntry& child : names_.directories.at(directory).children) {
        if (const auto names = names_by_inode.find(child.inode); names != names_by_inode.end())
          names->second.emplace(directory, child.name);
      }
    }
    TRY(visit_in_parallel(linked_files_, [&](LinkedSourceFile& file) {
      const auto names = names_by_inode.find(file.required->inode);
      return names == names_by_inode.end() ? Result<void>() : verify_file(file, names->second);
    }));
    for (const InodeNumber directory : names_.directory_order) {
      std::erase_if(names_.directories.at(directory).children, [&](const DirectoryEntry& child) {
        const auto names = names_by_inode.find(child.inode);
        if (names == names_by_inode.end() || names->second.contains({directory, child.name}))
          return false;
        --names_.name_counts.at(child.inode);
        return true;
      });
    }
    return {};
  }

  // Leaves in `names` those to keep.
  Result<void> verify_file(LinkedSourceFile& file, LinkNames& names) {
    file.verified_name_count.reset();
    Result<std::optional<LinkNames>> result = file.verifier->verify_names(file_system_, names);
    // The export of the file reports the damage.
    if (has_vanished(result) || is_corruption(result)) return {};
    std::optional<LinkNames> verified_names = TRY(std::move(result));
    if (!verified_names) {
      const std::lock_guard lock(mutex_);
      unverified_inodes_.insert(file.required->inode);
      return {};
    }
    if (verified_names->size() < names.size()) {
      file.required->name_count =
          std::min<uint32_t>(file.required->name_count, verified_names->size());
    }
    names = std::move(*verified_names);
    file.verified_name_count = names.size();
    return {};
  }

  Result<void> find_missing_inodes() {
    missing_inodes_.clear();
    missing_directories_.clear();
    return visit_in_parallel(names_.scanned_inodes, [&](LinkedInode& required) -> Result<void> {
      const uint32_t name_count = names_.get_name_count(required.inode);
      if (name_count >= required.name_count) return {};
      const Result<Attributes> current = file_system_.get_attributes({}, required.inode);
      if (!is_corruption(current)) {
        required.name_count =
            has_vanished(current) ? 0 : std::min(required.name_count, TRY(current).link_count);
      }
      const std::lock_guard lock(mutex_);
      if (name_count >= required.name_count) return {};
      missing_inodes_.insert(required.inode);
      if (current && S_ISDIR(current->mode)) missing_directories_.insert(required.inode);
      return {};
    });
  }

  InodeNumber find_tree_root(uint16_t tree) const {
    const auto root = std::ranges::find(names_.directory_order, tree, [&](InodeNumber inode) {
      return names_.directories.at(inode).entry.attributes.cache_tree;
    });
    return root == names_.directory_order.end() ? InodeNumber{} : *root;
  }

  // A record whose table slot is damaged seems to be absent. Only the removal of a tree's last
  // directory removes the record.
  Result<std::vector<CacheTreeStatus>> list_cache_trees() {
    std::vector<CacheTreeStatus> trees = TRY(file_system_.get_cache_trees({}));
    std::unordered_set<uint16_t> known_indices = {0};
    for (const CacheTreeStatus& tree : trees) known_indices.insert(tree.index);
    for (const InodeNumber inode : names_.directory_order) {
      const uint16_t index = names_.directories.at(inode).entry.attributes.cache_tree;
      if (!known_indices.insert(index).second) continue;
      const Result<Attributes> current = file_system_.get_attributes({}, inode);
      if (has_vanished(current) || TRY(current).link_count == 0) continue;
      trees.emplace_back().index = index;
      trees.back().is_damaged = true;
    }
    return trees;
  }

  // The records decide, since directories that were read during `cache create` disagree.
  Result<void> assign_cache_trees() {
    for (const CacheTreeStatus& tree : TRY(list_cache_trees())) {
      const auto root = names_.directories.find(
          tree.root != InodeNumber{} ? tree.root : find_tree_root(tree.index));
      if (root == names_.directories.end()) continue;
      if (tree.is_damaged) {
        names_.omissions.push_back(fmt::format(
            "the {} of the cache tree {}: its record is damaged",
            tree.root != InodeNumber{} ? "label" : "budget and label", root->second.entry.path));
      }
      root->second.entry.is_tree_root = true;
      root->second.entry.max_size = tree.max_size;
      root->second.entry.label = tree.label;
    }
    return {};
  }

  Result<void> compare_with_base() {
    names_.directories.at(kRootInode).has_base_path = true;
    for (const InodeNumber inode : std::span(names_.directory_order).subspan(1)) {
      SourceDirectory& directory = names_.directories.at(inode);
      if (!names_.directories.at(directory.parent).has_base_path) continue;
      const InodeNumber base_inode = TRY(TransferSupport::find_base_entry(
          file_system_, {}, directory.parent, get_entry_name(directory.entry.path)));
      directory.has_base_path = base_inode == inode;
      directory.entry.replaces_base_entry = base_inode != inode && base_inode != InodeNumber{};
    }
    return {};
  }

  void add_link_omissions() {
    std::unordered_set<InodeNumber> inodes;
    for (const LinkedSourceFile& file : linked_files_) {
      const InodeNumber inode = file.required->inode;
      if (unverified_inodes_.contains(inode) && !missing_inodes_.contains(inode) && file.verifier &&
          !file.verifier->has_single_moving_link()) {
        inodes.insert(inode);
      }
    }
    for (const InodeNumber inode : names_.directory_order) {
      const SourceDirectory& directory = names_.directories.at(inode);
      for (const DirectoryEntry& child : directory.children) {
        if (inodes.erase(child.inode) == 0) continue;
        names_.omissions.push_back(
            fmt::format("possibly a hard link of {}/{}: its links were renamed during every walk",
                        directory.entry.path, child.name));
      }
    }
  }

  void add_omissions() {
    add_link_omissions();
    for (const auto& [inode, path] : damaged_paths_) {
      if (names_.get_name_count(inode) == 0)
        names_.omissions.push_back(fmt::format("{}: {}", path, errors_.at(inode)));
    }
    for (const auto& [key, error] : part_errors_) {
      const auto& [inode, part] = key;
      if (names_.get_name_count(inode) == 0) continue;
      names_.omissions.push_back(
          fmt::format("{} of {}: {}", part, names_.directories.at(inode).entry.path, error));
    }
    if (missing_inodes_.empty()) return;
    names_.omissions.push_back(fmt::format(
        "names of {} inodes, such as inode {}, which no listing showed: they were moved during "
        "every walk, or the pool is damaged",
        missing_inodes_.size(), static_cast<uint64_t>(*missing_inodes_.begin())));
  }

  FileSystem& file_system_;
  const bool includes_sealed_;
  std::vector<LinkedSourceFile> linked_files_;
  std::unordered_map<InodeNumber, std::string> damaged_paths_;
  std::mutex mutex_;  // Guards the members below during a parallel step.
  SourceNames names_;
  std::unordered_set<InodeNumber> missing_inodes_;
  std::unordered_set<InodeNumber> unverified_inodes_;
  std::unordered_set<InodeNumber> missing_directories_;
  std::unordered_set<InodeNumber> visited_directories_;
  std::vector<ListedDirectory> next_level_;
  std::unordered_map<InodeNumber, std::string> errors_;  // Of damaged directories.
  // Of directories that are exported without a part, by directory and part.
  std::map<std::pair<InodeNumber, std::string_view>, std::string> part_errors_;
};

}  // namespace

uint32_t SourceNames::get_name_count(InodeNumber inode) const {
  const auto count = name_counts.find(inode);
  return count == name_counts.end() ? 0 : count->second;
}

const LinkedInode* SourceNames::find_scanned_inode(InodeNumber inode) const {
  const auto found = std::ranges::lower_bound(scanned_inodes, inode, {}, &LinkedInode::inode);
  return found != scanned_inodes.end() && found->inode == inode ? &*found : nullptr;
}

Result<SourceNames> collect_names(FileSystem& file_system, bool includes_sealed) {
  return NameCollector(file_system, includes_sealed).collect_all();
}

}  // namespace poolfs
