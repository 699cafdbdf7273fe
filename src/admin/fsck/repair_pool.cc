// `fsck --repair`. A pass of fsck only finds candidates. Each change is an ordinary transaction
// that checks its own condition, so the pool may be in use, and the repair may be killed at any
// point.
#include "admin/admin.h"
#include "admin/fsck/check_pass.h"
#include "admin/fsck/correct_records.h"
#include "fs/runtime/joined_volume.h"

namespace poolfs {
namespace {

Result<void> correct_records(const PoolContext& pool_context, std::span<const SlotIndex> slots,
                             std::vector<std::string>& changes) {
  if (slots.empty()) return {};
  Environment& environment = pool_context.environment;
  const auto joined =
      TRY(JoinedVolume::join(TRY(attach_pool(pool_context.pool, environment)),
                             {.has_maintenance_thread = false, .environment = &environment}));
  for (const SlotIndex slot : slots) {
    while (true) {
      const Result<bool> is_corrected = joined->volume.run(
          {}, Access::kReclaim,
          [slot](Context& context) { return correct_one_record(context.worker, slot); });
      // EIO is other damage, which the next check reports.
      if ((!is_corrected && is_corrected.error().code == EIO) || !TRY(is_corrected)) break;
      changes.push_back(fmt::format("corrected a flipped bit in a record of table slot {}",
                                    static_cast<uint64_t>(slot)));
    }
  }
  return {};
}

Result<void> remove_names(const PoolContext& pool_context,
                          std::span<const CheckPass::FileName> names,
                          std::vector<std::string>& changes) {
  if (names.empty()) return {};
  const auto file_system =
      TRY(FileSystem::join(pool_context.pool, {.has_maintenance_thread = false,
                                               .environment = &pool_context.environment}));
  for (const auto& [parent, name, inode] : names) {
    const Result<void> result = file_system->unlink_inode({}, parent, name, inode);
    const std::string entry =
        fmt::format("entry {:?} of directory {}, whose data is damaged", name, to_integer(parent));
    changes.push_back(
        result ? "removed " + entry
               : fmt::format("did not remove {}: {}", entry, describe_error(result.error())));
  }
  return {};
}

}  // namespace

Result<std::vector<std::string>> repair_pool(const std::shared_ptr<Pool>& pool,
                                             Environment& environment) {
  const auto pool_context = TRY(attach_checksummed_pool(pool, environment));
  ReconnectingConnection connection(*pool_context);
  const auto image = TRY(open_checked_image(connection));
  const RecordConverter no_converter;
  // A corrected record can lead to data that the pass could not reach, so another pass follows.
  for (std::vector<std::string> changes;;) {
    CheckPass pass(connection, *image, no_converter, true);
    TRY(pass.run());
    const size_t old_count = changes.size();
    TRY(correct_records(*pool_context, pass.get_suspect_slots(), changes));
    if (changes.size() != old_count) continue;
    TRY(remove_names(*pool_context, TRY(pass.list_damaged_names()), changes));
    return changes;
  }
}

Result<std::vector<std::string>> repair_pool(const std::shared_ptr<Pool>& pool) {
  return repair_pool(pool, get_system_environment());
}

}  // namespace poolfs
