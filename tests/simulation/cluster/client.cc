#include "simulation/cluster/client.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>

#include "fs/mount_support.h"

namespace poolfs::simulation {
namespace {

using enum OperationKind;

// Shows a byte that a read did not set.
constexpr std::byte kFiller{0xee};
constexpr std::string_view kAttributeName = "user.name";

std::vector<std::byte> copy_text_bytes(std::string_view text) {
  const auto bytes = std::as_bytes(std::span(text));
  return {bytes.begin(), bytes.end()};
}

std::string_view get_payload_text(Payload payload) {
  return {reinterpret_cast<const char*>(get_payload_bytes(payload).data()), payload.length};
}

}  // namespace

void Client::close_handles() {
  while (!handles_.empty() && !host_.process.has_crashed()) close_handle(handles_.begin()->first);
  handles_.clear();
}

const HistoryEntry& Client::execute(Operation operation) {
  const bool uses_handle = operation.handle != kNoHandle;
  if (uses_handle) operation.inode = handles_.at(operation.handle).get_initial_attributes().inode;
  HistoryEntry& entry = cluster_.record_call(host_, std::move(operation));
  std::vector<HistoryEntry*> steps;
  for (const auto& [parent, name] : entry.operation.subdirectories) {
    steps.push_back(
        &cluster_.record_call(host_, {.kind = kInheritCacheTree, .inode = parent, .name = name}));
  }
  const uint64_t initial_access_count = host_.process.get_access_count();
  const Caller caller = make_caller(entry.operation);
  const Process& process = host_.process;
  const uint64_t ended_outage_count = process.get_outage_count() - (process.has_outage() ? 1 : 0);
  Outcome outcome;
  const Result<void> result = uses_handle ? call_file(caller, entry.operation, outcome)
                                          : call_file_system(caller, entry, outcome);
  max_access_count_ =
      std::max(max_access_count_, host_.process.get_access_count() - initial_access_count);
  if (!result) outcome = {.error = result.error().code, .error_message = result.error().message};
  outcome.is_outage = entry.operation.kind == kClose
                          ? process.get_outage_count() != ended_outage_count
                          : !result && result.error().is_outage;
  for (HistoryEntry* step : steps) cluster_.record_return(host_, *step, outcome);
  cluster_.record_return(host_, entry, std::move(outcome));
  return entry;
}

Caller Client::make_caller(const Operation& operation) {
  Caller caller{.uid = operation.uid, .gid = operation.uid};
  if (!operation.interrupt_delay) return caller;
  std::stop_source source;
  caller.stop_token = source.get_token();
  Process& controller = cluster_.get_simulator().get_controller();
  controller.spawn_fiber([&controller, source, delay = *operation.interrupt_delay]() mutable {
    controller.sleep_for(delay);
    source.request_stop();
  });
  return caller;
}

Result<void> Client::call_file_system(const Caller& caller, const HistoryEntry& entry,
                                      Outcome& outcome) {
  FileSystem& file_system = *host_.file_system;
  const Operation& operation = entry.operation;
  const InodeNumber inode = operation.inode;
  const std::string& name = operation.name;
  switch (operation.kind) {
    case kLookup:
      outcome.attributes = TRY(file_system.lookup(caller, inode, name));
      return {};
    case kGetAttributes:
      outcome.attributes = TRY(file_system.get_attributes(caller, inode));
      return {};
    case kList: {
      Listing listing = TRY(file_system.list_directory(caller, inode));
      outcome = {.parent = listing.parent, .entries = std::move(listing.entries)};
      return {};
    }
    case kReadSymlink:
      outcome.bytes = copy_text_bytes(TRY(file_system.read_symlink(caller, inode)));
      return {};
    case kOpen:
      keep_handle(entry.id, TRY(file_system.open(caller, inode, operation.flags)), outcome);
      return {};
    case kOpenAt:
      keep_handle(entry.id,
                  TRY(file_system.open_at(caller, inode, name, operation.flags, operation.mode)),
                  outcome);
      return {};
    case kSetAttributes:
      outcome.attributes = TRY(file_system.set_attributes(caller, inode, operation.update));
      return {};
    case kGetExtendedAttribute:
      outcome.bytes =
          copy_text_bytes(TRY(file_system.get_extended_attribute(caller, inode, kAttributeName)));
      return {};
    case kSetExtendedAttribute:
      if (operation.payload.length == 0)
        return file_system.remove_extended_attribute(caller, inode, kAttributeName);
      return file_system.set_extended_attribute(caller, inode, kAttributeName,
                                                get_payload_text(operation.payload));
    case kMakeDirectory:
      outcome.attributes = TRY(file_system.make_directory(caller, inode, name, operation.mode));
      return {};
    case kMakeSymlink:
      outcome.attributes =
          TRY(file_system.make_symlink(caller, inode, name, get_payload_text(operation.payload)));
      return {};
    case kLink:
      outcome.attributes =
          TRY(file_system.link(caller, inode, operation.target_parent, operation.target_name));
      return {};
    case kUnlink:
      return file_system.unlink(caller, inode, name, operation.condition);
    case kCreateUnnamedFile:
      keep_handle(entry.id, TRY(file_system.create_unnamed_file(caller, inode, operation.mode)),
                  outcome);
      return {};
    case kPublishFile: {
      const auto content = get_payload_bytes(operation.payload);
      const InodeNumber file =
          TRY(operation.is_cache_entry
                  ? file_system.publish_entry(caller, inode, name, content)
                  : file_system.publish_file(caller, inode, name, operation.mode, content));
      if (file != InodeNumber{}) outcome.attributes = {.inode = file, .mode = S_IFREG};
      return {};
    }
    case kCreateCacheTree:
      return file_system.create_cache_tree(caller, inode, {.is_independent = true});
    case kStatPath:
    case kOpenPath:
    case kReadPath:
      return call_with_path(caller, entry, outcome);
    case kUnpin:
      return file_system.unpin_directory(caller, inode);
    case kPin:
      return file_system.pin_directory(caller, inode);
    case kRemoveDirectory:
      return file_system.remove_directory(caller, inode, name);
    default:
      return file_system.rename(caller, inode, name, operation.target_parent, operation.target_name,
                                operation.rename_mode,
                                operation.has_rename_condition
                                    ? [](InodeNumber, InodeNumber) { return true; }
                                    : RenameCondition());
  }
}

// Where resolve_paths() only ends early or opens no file, this fails as read_file() does.
Result<void> Client::call_with_path(const Caller& caller, const HistoryEntry& entry,
                                    Outcome& outcome) {
  const Operation& operation = entry.operation;
  const std::string path = fmt::to_string(fmt::join(operation.path, "/"));
  if (operation.kind == kReadPath) {
    outcome.bytes.assign(operation.payload.length, kFiller);
    const auto content = TRY(host_.file_system->read_file(caller, path, outcome.bytes, false));
    outcome.bytes.resize(content.read_size);
    outcome.attributes = content.attributes;
    return {};
  }
  const PathPurpose purpose = operation.kind == kStatPath ? PathPurpose::kStat : PathPurpose::kRead;
  ResolvedPaths resolved =
      TRY(host_.file_system->resolve_paths(caller, {operation.inode, {&path, 1}, purpose}));
  outcome.attributes = TRY(resolved.steps.back().attributes);
  if (resolved.steps.size() < operation.path.size()) return make_error(ENOTDIR);
  if (operation.kind == kStatPath) return {};
  if (S_ISDIR(outcome.attributes.mode)) return make_error(EISDIR);
  if (!resolved.file) return make_error(S_ISLNK(outcome.attributes.mode) ? ELOOP : EACCES);
  keep_handle(entry.id, std::move(*resolved.file), outcome);
  return {};
}

Result<void> Client::call_file(const Caller& caller, const Operation& operation, Outcome& outcome) {
  File& file = handles_.at(operation.handle);
  switch (operation.kind) {
    case kRead:
      outcome.bytes.assign(operation.payload.length, kFiller);
      outcome.bytes.resize(
          TRY(operation.is_page_fault
                  ? MountSupport::read_mapped_range(file, caller, operation.offset, outcome.bytes)
                  : file.read(caller, operation.offset, outcome.bytes)));
      return {};
    case kWrite:
      outcome.written_size =
          TRY(file.write(caller, operation.offset, get_payload_bytes(operation.payload)));
      return {};
    case kAppend:
      outcome.written_size = TRY(file.append(caller, get_payload_bytes(operation.payload)));
      return {};
    case kPunchHole:
      return file.allocate(caller, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, operation.offset,
                           operation.payload.length);
    case kAllocate:
      return file.allocate(caller, 0, operation.offset, operation.payload.length);
    case kSetAttributes:
      outcome.attributes = TRY(file.set_attributes(caller, operation.update));
      return {};
    case kPublishHandle:
      TRY(file.publish(caller, operation.target_parent, operation.target_name));
      return {};
    case kSetLock:
      return file.set_lock(
          caller, {.type = operation.lock_type, .is_flock = true, .owner = operation.handle},
          false);
    default:
      if (operation.is_release_deferred) file.defer_release();
      handles_.erase(operation.handle);
      return {};
  }
}

void Client::keep_handle(OperationId id, File file, Outcome& outcome) {
  outcome.attributes = file.get_initial_attributes();
  outcome.was_created = file.was_created();
  handles_.emplace(id, std::move(file));
}

}  // namespace poolfs::simulation
