#include "simulation/cluster/workload.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <algorithm>

#include "simulation/model/base_image.h"

namespace poolfs::simulation {
namespace {

using enum OperationKind;

constexpr size_t kMaxHandlesPerClient = 2;
constexpr uint32_t kUserCount = 3;
constexpr uint64_t kExplicitTimeCount = 1000;
constexpr uint64_t kMaxInterruptDelayNanoseconds = 100'000;

// Each mix makes one protocol's races frequent. A repeated kind is chosen more often.
const std::vector<std::vector<OperationKind>> kFocusedMixes = {
    {kList, kList, kRename, kRename, kRename, kOpenAt},
    {kList, kList, kRename, kUnlink, kMakeSymlink, kMakeDirectory, kRemoveDirectory, kLink},
    {kOpenAt, kOpenAt, kOpen, kUnlink, kRename, kRead, kRead, kClose, kWrite},
    {kOpen, kOpen, kOpenAt, kUnlink, kClose, kClose, kRead, kGetAttributes, kLink},
    {kMakeDirectory, kMakeDirectory, kRemoveDirectory, kRename, kRename, kRename, kGetAttributes},
    {kMakeDirectory, kRemoveDirectory, kRemoveDirectory, kMakeSymlink, kUnlink, kList},
    {kSetAttributes, kSetAttributes, kGetAttributes, kMakeSymlink, kUnlink, kRename, kLookup},
    {kSetAttributes, kSetAttributes, kList, kMakeSymlink, kMakeDirectory, kUnlink},
    {kRename},
    {kSetAttributes, kSetAttributes, kGetAttributes, kGetAttributes, kWrite, kUnlink, kOpenAt},
    {kWrite, kWrite, kAppend, kRead, kRead, kPunchHole, kAllocate, kSetAttributes},
    {kSetLock, kSetLock, kSetLock, kWrite, kWrite, kRead, kOpen},
    {kSetExtendedAttribute, kSetExtendedAttribute, kGetExtendedAttribute, kSetAttributes, kUnlink},
};

// With cache trees, one of these is added to the other kinds.
const std::vector<std::vector<OperationKind>> kCacheTreeMixes = {
    {kRename, kRename, kOpenAt, kOpenAt, kWrite, kSetAttributes, kUnlink},
    {kCreateUnnamedFile, kCreateUnnamedFile, kAppend, kPublishHandle, kPublishHandle, kOpen},
    {kPublishFile, kPublishFile, kCreateUnnamedFile, kPublishHandle},
};

// With paths, one of these is added too. All but the first need cache trees.
const std::vector<std::vector<OperationKind>> kPathMixes = {
    {kStatPath, kOpenPath, kReadPath, kReadPath, kClose},
    {kLookup, kLookup, kLookup, kLookup, kLookup, kUnpin, kRemoveDirectory, kStatPath},
};

bool opens_handle(OperationKind kind) {
  return kind == kOpen || kind == kOpenAt || kind == kCreateUnnamedFile || kind == kOpenPath;
}

bool needs_handle(OperationKind kind) {
  return kind == kRead || kind == kClose || kind == kWrite || kind == kAppend ||
         kind == kPunchHole || kind == kAllocate || kind == kSetLock || kind == kPublishHandle;
}

}  // namespace

Workload::Workload(Cluster& cluster, bool uses_cache_trees, bool uses_paths)
    : cluster_(cluster),
      random_(cluster.get_random().generate()),
      name_count_(random_.choose_value<size_t>({2, 2, 3, 3, 4, 6, 16, kTestNameCount})),
      max_write_size_(random_.choose_value<uint32_t>({200, 5000, 20'000, 80'000})),
      max_file_offset_(random_.choose_value<uint64_t>({1, 3, 12, 64}) * kBlockSize),
      uses_permissions_(random_.is_one_in(2)),
      uses_whole_blocks_(random_.is_one_in(4)),
      interrupt_period_(random_.choose_value({0, 0, 0, 4})),
      uses_cache_trees_(uses_cache_trees),
      uses_paths_(uses_paths) {
  if (uses_cache_trees_) weighted_kinds_ = random_.choose_element(kCacheTreeMixes);
  if (uses_paths_) {
    std::ranges::copy(uses_cache_trees_ ? random_.choose_element(kPathMixes) : kPathMixes.front(),
                      std::back_inserter(weighted_kinds_));
  }
  if (random_.is_one_in(2)) {
    std::ranges::copy(random_.choose_element(kFocusedMixes), std::back_inserter(weighted_kinds_));
    name_count_ = random_.choose_value({2, 3, 4});
    return;
  }
  const uint64_t enabling_period = random_.choose_value<uint64_t>({1, 2, 2, 4});
  for (int kind = 0; kind <= static_cast<int>(kSetLock); ++kind) {
    if (!random_.is_one_in(enabling_period)) continue;
    weighted_kinds_.insert(weighted_kinds_.end(), random_.generate_log_uniform(16),
                           static_cast<OperationKind>(kind));
  }
  // Without these, most other operations would soon have nothing to act on.
  weighted_kinds_.insert(weighted_kinds_.end(), {kOpenAt, kLookup, kRename});
}

void Workload::populate_pool(Client& client, size_t file_count) {
  const HistoryEntry& listing = execute_operation(client, {.kind = kList, .inode = kRootInode});
  if (uses_cache_trees_ && listing.outcome.error == 0 && listing.outcome.entries.empty() &&
      random_.is_one_in(2)) {
    execute_operation(client, {.kind = kCreateCacheTree, .inode = kRootInode});
  }
  for (uint64_t count = random_.choose_value({0, 1, 2, 3, 6}); count > 0; --count) {
    const HistoryEntry& entry = execute_operation(client, {.kind = kMakeDirectory,
                                                           .inode = tree_.choose_inode(true),
                                                           .name = get_test_name(count),
                                                           .mode = ACCESSPERMS});
    // The directory is empty, so the creation is one step. Scripted tests cover the others.
    if (uses_cache_trees_ && entry.outcome.error == 0 && !random_.is_one_in(4)) {
      execute_operation(client,
                        {.kind = kCreateCacheTree, .inode = entry.outcome.attributes.inode});
    }
    if (uses_cache_trees_ && uses_paths_ && entry.outcome.error == 0 &&
        entry.operation.inode == kRootInode &&
        (random_.is_one_in(2) || std::ranges::count(weighted_kinds_, kUnpin) > 0) &&
        execute_operation(client, {.kind = kPin, .inode = kRootInode}).outcome.error == 0) {
      pinned_directories_.push_back(entry.outcome.attributes.inode);
      execute_operation(client, {.kind = kPin, .inode = pinned_directories_.back()});
    }
  }
  for (size_t index = 0; index < file_count; ++index) {
    const HistoryEntry& entry = execute_operation(client, {.kind = kOpenAt,
                                                           .inode = tree_.choose_inode(true),
                                                           .name = get_test_name(index),
                                                           .flags = O_RDWR | O_CREAT,
                                                           .mode = generate_mode(false)});
    if (entry.outcome.error != 0) continue;
    for (uint64_t count = index < 4 ? random_.generate_log_uniform(16) - 1 : 0; count > 0;
         --count) {
      execute_operation(client, generate_handle_operation(client, kWrite));
    }
    client.close_handle(entry.id);
  }
}

const HistoryEntry& Workload::run_random_operation(Client& client) {
  OperationKind kind = random_.choose_element(weighted_kinds_);
  const size_t handle_count = client.get_handles().size();
  if (needs_handle(kind) && handle_count == 0) kind = kOpenAt;
  if (opens_handle(kind) && handle_count == kMaxHandlesPerClient) kind = kClose;
  if (kind == kUnpin && pinned_directories_.empty()) kind = kLookup;
  const bool uses_handle =
      needs_handle(kind) || (kind == kSetAttributes && handle_count != 0 && random_.is_one_in(2));
  Operation operation =
      uses_handle ? generate_handle_operation(client, kind) : generate_operation(kind);
  if (random_.is_one_in(interrupt_period_)) {
    operation.interrupt_delay.emplace(random_.generate_log_uniform(kMaxInterruptDelayNanoseconds));
  }
  return execute_operation(client, operation);
}

// Often an inode that another client's operation in flight depends on.
InodeNumber Workload::choose_subject(bool prefers_directory) {
  if (operations_in_flight_.empty() || random_.is_one_in(3))
    return tree_.choose_inode(prefers_directory);
  return tree_.choose_related_inode(*random_.choose_element(operations_in_flight_));
}

KnownTree::Binding Workload::choose_location(bool prefers_existing_name) {
  const InodeNumber subject = choose_subject(!prefers_existing_name || random_.is_one_in(2));
  const bool is_directory = tree_.is_directory(subject);
  const auto binding = tree_.choose_binding(subject);
  if (binding && prefers_existing_name && !random_.is_one_in(8)) return *binding;
  if (is_directory) return {subject, choose_name()};
  return {binding ? binding->parent : tree_.choose_inode(true), choose_name()};
}

Operation Workload::generate_operation(OperationKind kind) {
  Operation operation{.kind = kind};
  if (uses_permissions_) operation.uid = random_.generate_below(kUserCount);
  if (kind == kStatPath || kind == kOpenPath || kind == kReadPath) {
    generate_path(operation);
  } else if (kind == kUnpin) {
    operation.inode = random_.choose_element(pinned_directories_);
  } else if (kind == kList || kind == kCreateUnnamedFile) {
    operation.inode = choose_location(false).parent;
  } else if (kind == kGetAttributes || kind == kSetAttributes || kind == kGetExtendedAttribute ||
             kind == kSetExtendedAttribute) {
    operation.inode = choose_subject(random_.is_one_in(2));
  } else if (kind == kReadSymlink || kind == kOpen || kind == kLink) {
    operation.inode = choose_subject(false);
  } else {
    const bool is_creation =
        kind == kMakeDirectory || kind == kMakeSymlink || (kind == kOpenAt && random_.is_one_in(2));
    KnownTree::Binding location = choose_location(!is_creation);
    operation.inode = location.parent;
    operation.name = std::move(location.name);
    if ((kind == kUnlink || kind == kRemoveDirectory) && location.inode != InodeNumber{} &&
        !random_.is_one_in(8)) {
      operation.kind = tree_.is_directory(location.inode) ? kRemoveDirectory : kUnlink;
    }
    const auto condition = conditions_.find(location.inode);
    if (operation.kind == kUnlink && condition != conditions_.end() && random_.is_one_in(2)) {
      operation.condition = condition->second;
    }
  }
  if (kind == kLink || kind == kRename) {
    KnownTree::Binding location = choose_location(kind == kRename && random_.is_one_in(3));
    operation.target_parent = location.parent;
    operation.target_name = std::move(location.name);
  }
  if (kind == kOpen) operation.flags = random_.choose_value({O_RDONLY, O_RDWR, O_RDWR | O_TRUNC});
  if (kind == kOpenAt) {
    operation.flags = random_.choose_value({O_RDONLY, O_RDWR, O_RDWR | O_CREAT, O_RDWR | O_CREAT,
                                            O_RDWR | O_CREAT | O_EXCL, O_RDWR | O_CREAT | O_TRUNC});
  }
  if (kind == kCreateUnnamedFile) operation.flags = O_RDWR;
  if (kind == kPublishFile) {
    operation.payload = generate_payload();
    operation.is_cache_entry = random_.is_one_in(2);
  }
  if (kind == kOpenAt || kind == kMakeDirectory || kind == kCreateUnnamedFile ||
      kind == kPublishFile) {
    operation.mode = generate_mode(kind == kMakeDirectory);
  }
  if (kind == kSetAttributes)
    operation.update = generate_update(tree_.is_directory(operation.inode));
  if (operation.update.uid || (operation.update.mode && random_.is_one_in(2))) operation.uid = 0;
  if (kind == kMakeSymlink) {
    operation.payload = generate_payload();
    operation.payload.length = std::min<uint32_t>(operation.payload.length, kMaxSymlinkLength);
  }
  if (kind == kSetExtendedAttribute && !random_.is_one_in(3)) {
    operation.payload = generate_payload();
    operation.payload.length = std::min<uint32_t>(operation.payload.length, kBlockSize / 2);
  }
  if (kind == kRename) {
    operation.rename_mode = random_.choose_value({RenameMode::kReplace, RenameMode::kReplace,
                                                  RenameMode::kNoReplace, RenameMode::kExchange});
  }
  return operation;
}

void Workload::generate_path(Operation& operation) {
  const KnownTree::Binding location = choose_location(true);
  operation.inode = location.parent;
  if (operation.kind == kReadPath || random_.is_one_in(2)) {
    operation.path = tree_.find_path(std::exchange(operation.inode, kRootInode));
  }
  operation.path.push_back(location.name);
  if (random_.is_one_in(8)) operation.path.push_back(choose_name());
  if (operation.kind != kReadPath) return;
  operation.payload.length =
      random_.is_one_in(2) ? generate_offset() : max_file_offset_ + max_write_size_;
}

// An operation that the handle's type or access mode would refuse becomes another one.
Operation Workload::generate_handle_operation(Client& client, OperationKind kind) {
  const OperationId handle = random_.choose_element(client.get_handles()).first;
  const HistoryEntry& open_entry = cluster_.get_history()[handle];
  const bool is_writable = (open_entry.operation.flags & O_ACCMODE) == O_RDWR;
  if (!is_writable && kind != kClose && kind != kSetLock) kind = kRead;
  if (!S_ISREG(open_entry.outcome.attributes.mode)) kind = kClose;

  Operation operation{.kind = kind, .inode = open_entry.outcome.attributes.inode, .handle = handle};
  if (kind == kSetLock) {
    operation.lock_type =
        random_.choose_value({LockType::kUnlock, LockType::kShared, LockType::kExclusive});
  } else if (kind == kPublishHandle) {
    KnownTree::Binding location = choose_location(random_.is_one_in(2));
    operation.target_parent = location.parent;
    operation.target_name = std::move(location.name);
  } else if (kind == kSetAttributes) {
    operation.update.size = generate_offset();
  } else if (kind == kRead && random_.is_one_in(2)) {
    operation.payload.length = max_file_offset_ + max_write_size_;
  } else if (kind == kClose) {
    operation.is_release_deferred = uses_paths_ && random_.is_one_in(2);
  } else {
    operation.payload = generate_payload();
    if (kind != kAppend) operation.offset = generate_offset();
  }
  return operation;
}

AttributeUpdate Workload::generate_update(bool is_directory) {
  const auto generate_time = [&] {
    return random_.is_one_in(3)
               ? kTimeNow
               : static_cast<Timestamp>(random_.generate_below(kExplicitTimeCount));
  };
  switch (random_.generate_below(uses_permissions_ ? 10 : 7)) {
    case 0:
      return {.access_time = kTimeNow, .modify_time = kTimeNow};
    case 1:
      return {.access_time = generate_time(), .modify_time = generate_time()};
    case 2:
      return {.modify_time = generate_time()};
    case 3:
      return {.access_time = generate_time()};
    case 4:
      return is_directory
                 ? AttributeUpdate{.mode = generate_mode(true), .modify_time = generate_time()}
                 : AttributeUpdate{.size = generate_offset()};
    case 5:
      return {.uid = random_.generate_below(kUserCount)};
    default:
      return {.mode = generate_mode(is_directory)};
  }
}

Payload Workload::generate_payload() {
  uint32_t length = 1 + random_.generate_below(random_.is_one_in(2) ? max_write_size_ : 200);
  if (uses_whole_blocks_) length = (length + kBlockSize - 1) / kBlockSize * kBlockSize;
  return {
      .source_offset = static_cast<uint32_t>(random_.generate_below(kPayloadSourceSize - length)),
      .length = length};
}

uint64_t Workload::generate_offset() {
  if (random_.is_one_in(5)) return 0;
  const uint64_t offset = random_.generate_below(max_file_offset_);
  return uses_whole_blocks_ || random_.is_one_in(4) ? offset / kBlockSize * kBlockSize : offset;
}

uint32_t Workload::generate_mode(bool is_directory) {
  return is_directory ? random_.choose_value({0777, 0777, 0777, 0755, 0700, 0555, 01777})
                      : random_.choose_value({0666, 0666, 0644, 0600, 0444});
}

const std::string& Workload::choose_name() {
  return get_test_name(random_.is_one_in(2) ? random_.generate_below(name_count_)
                                            : random_.generate_log_uniform(name_count_ + 1) - 1);
}

const HistoryEntry& Workload::execute_operation(Client& client, const Operation& operation) {
  operations_in_flight_.push_back(&operation);
  const HistoryEntry& entry = client.execute(operation);
  std::erase(operations_in_flight_, &operation);
  tree_.learn_outcome(entry);
  const Attributes& attributes = entry.outcome.attributes;
  if (operation.kind == kGetAttributes || operation.kind == kSetAttributes ||
      entry.outcome.was_created) {
    conditions_[attributes.inode] = {attributes.inode, attributes.access_time,
                                     attributes.modify_time, attributes.change_time};
  }
  return entry;
}

}  // namespace poolfs::simulation
