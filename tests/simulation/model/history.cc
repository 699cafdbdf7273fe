#include "simulation/model/history.h"

#include <fmt/core.h>

#include <array>
#include <cstring>

#include "common/result.h"
#include "simulation/backend/random.h"

namespace poolfs::simulation {
namespace {

using enum OperationKind;

constexpr Timestamp kMaxExplicitTime = 1'000'000'000;
constexpr size_t kMaxPrintedNameLength = 8;

constexpr std::array kOperationNames = {"lookup",
                                        "stat",
                                        "list",
                                        "readlink",
                                        "getxattr",
                                        "read",
                                        "open",
                                        "open_at",
                                        "close",
                                        "write",
                                        "append",
                                        "punch_hole",
                                        "allocate",
                                        "setattr",
                                        "setxattr",
                                        "mkdir",
                                        "symlink",
                                        "link",
                                        "unlink",
                                        "rmdir",
                                        "rename",
                                        "flock",
                                        "pin",
                                        "create_unnamed",
                                        "publish_handle",
                                        "publish_file",
                                        "create_cache_tree",
                                        "inherit_cache_tree",
                                        "unpin",
                                        "stat_path",
                                        "open_path",
                                        "read_path",
                                        "expired",
                                        "revived"};
static_assert(kOperationNames.size() == static_cast<size_t>(kRenewLease) + 1);

std::string format_inode(InodeNumber inode) {
  return fmt::format("{:x}", static_cast<uint64_t>(inode));
}

std::string format_time(Timestamp time) {
  return normalize_time(time) == kTimeNow ? "now" : std::to_string(time);
}

std::string format_update(const AttributeUpdate& update) {
  std::string text;
  if (update.mode) text += fmt::format(" mode={:o}", *update.mode);
  if (update.uid) text += fmt::format(" owner={}", *update.uid);
  if (update.size) text += fmt::format(" size={}", *update.size);
  if (update.access_time) text += " atime=" + format_time(*update.access_time);
  if (update.modify_time) text += " mtime=" + format_time(*update.modify_time);
  return text;
}

}  // namespace

std::span<const std::byte> get_payload_bytes(Payload payload) {
  static const std::vector<std::byte> kSource = [] {
    Random random(0);
    std::vector<std::byte> source(kPayloadSourceSize);
    for (std::byte& byte : source) byte = static_cast<std::byte>(1 + random.generate_below(255));
    return source;
  }();
  return std::span(kSource).subspan(payload.source_offset, payload.length);
}

Timestamp normalize_time(Timestamp time) { return time > kMaxExplicitTime ? kTimeNow : time; }

std::string format_name(std::string_view name) {
  if (name.size() <= kMaxPrintedNameLength) return std::string(name);
  return fmt::format("{}[{}]", name.substr(0, name.find('_')), name.size());
}

std::string format_attributes(const Attributes& attributes) {
  return fmt::format(
      "inode={} mode={:o} links={} owner={} size={} atime={} mtime={}{}{}",
      format_inode(attributes.inode), attributes.mode, attributes.link_count, attributes.uid,
      attributes.size, format_time(attributes.access_time), format_time(attributes.modify_time),
      attributes.cache_tree != 0 ? " in_tree" : "", attributes.is_immutable ? " immutable" : "");
}

std::string format_call(const HistoryEntry& entry) {
  const Operation& operation = entry.operation;
  std::string text = fmt::format("#{} host{} {}", entry.id, entry.host,
                                 kOperationNames[static_cast<size_t>(operation.kind)]);
  if (operation.handle != kNoHandle) text += fmt::format(" handle=#{}", operation.handle);
  if (operation.inode != InodeNumber{}) text += " " + format_inode(operation.inode);
  if (!operation.name.empty()) text += "/" + format_name(operation.name);
  for (const std::string& name : operation.path) text += "/" + format_name(name);
  if (!operation.target_name.empty()) {
    text +=
        " to " + format_inode(operation.target_parent) + "/" + format_name(operation.target_name);
  }
  if (operation.uid != 0) text += fmt::format(" uid={}", operation.uid);
  if (operation.flags != 0) text += fmt::format(" flags={:o}", operation.flags);
  if (operation.mode != 0) text += fmt::format(" mode={:o}", operation.mode);
  if (operation.rename_mode == RenameMode::kNoReplace) text += " noreplace";
  if (operation.rename_mode == RenameMode::kExchange) text += " exchange";
  if (operation.payload.length != 0) {
    text += fmt::format(" offset={} length={}", operation.offset, operation.payload.length);
  }
  if (operation.condition) text += " if inode=" + format_inode(operation.condition->inode);
  if (operation.kind == kSetLock) {
    text +=
        std::array{" unlock", " shared", " exclusive"}[static_cast<size_t>(operation.lock_type)];
  }
  return text + format_update(operation.update);
}

std::string format_outcome(const HistoryEntry& entry) {
  const Outcome& outcome = entry.outcome;
  if (!entry.has_returned()) return "unknown";
  if (outcome.error != 0) {
    return fmt::format("{} {}", strerrorname_np(outcome.error), outcome.error_message);
  }
  std::string text = outcome.was_created ? "created" : "ok";
  if (outcome.attributes.mode != 0) text += " " + format_attributes(outcome.attributes);
  if (entry.operation.kind == kList) text += " parent=" + format_inode(outcome.parent);
  for (const DirectoryEntry& name : outcome.entries) {
    text += fmt::format(" {}={}", format_name(name.name), format_inode(name.inode));
  }
  if (entry.operation.kind == kRead || entry.operation.kind == kReadPath)
    text += fmt::format(" {} bytes", outcome.bytes.size());
  return text;
}

}  // namespace poolfs::simulation
