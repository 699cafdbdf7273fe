// Compares each ENOSPC with an upper bound of the space that the clients' files take.

#include <fmt/format.h>

#include "checker/checks.h"

namespace poolfs::fault {
namespace {

struct Usage {
  uint64_t file_count = 0;
  uint64_t block_count = 0;
};

// The sum of the files that were added up to a time.
class UsageSeries {
 public:
  void add_file(Time time, uint32_t size) {
    ++usages_[time].file_count;
    usages_[time].block_count += (size + kDataBlockSize - 1) / kDataBlockSize;
  }

  // Must be called once, between add_file() and get_usage().
  void accumulate_usages() {
    Usage total;
    for (auto& [time, usage] : usages_) {
      usage = total = {total.file_count + usage.file_count, total.block_count + usage.block_count};
    }
  }

  Usage get_usage(Time time) const {
    const auto next = usages_.upper_bound(time);
    return next == usages_.begin() ? Usage{} : std::prev(next)->second;
  }

 private:
  std::map<Time, Usage> usages_;
};

// The return times of successful removals, by key and invoke time.
using Removals = std::map<std::pair<uint32_t, Time>, Time>;

// Returns a time from which the file of `write` has no name, or kNever.
Time find_removal_time(const WriteRecord& write, const Removals& removals) {
  if (write.discard != nullptr && has_unknown_outcome(*write.discard)) return kNever;
  const Time discard_time = write.discard != nullptr ? write.discard->return_time : 0;
  if (write.commit == nullptr) return write.discard != nullptr ? discard_time : kNever;
  if (write.is_aborted()) return std::max(discard_time, write.commit->return_time);
  const auto removal = removals.upper_bound({write.commit->object, write.get_commit_deadline()});
  if (removal == removals.end() || removal->first.first != write.commit->object) return kNever;
  return std::max(discard_time, removal->second);
}

}  // namespace

void check_refusals(CheckContext& context) {
  const Parameters& parameters = context.history.parameters;
  if (!parameters.allows_exhaustion) return;  // check_errors() then reports every ENOSPC.
  Removals removals;
  for (const Event& event : context.history.events) {
    if (is_key_removal(event) && event.result == 0)
      removals[{event.object, event.invoke_time}] = event.return_time;
  }
  UsageSeries created_files;
  UsageSeries removed_files;
  for (const auto& [value, write] : context.writes) {
    const Event* first_call = write.create != nullptr ? write.create : write.commit;
    if (first_call == nullptr || first_call->kind == EventKind::kWriteBlock) continue;
    const uint32_t size = write.get_content() != nullptr ? write.get_content()->size : 0;
    created_files.add_file(first_call->invoke_time, size);
    removed_files.add_file(find_removal_time(write, removals), size);
  }
  created_files.accumulate_usages();
  removed_files.accumulate_usages();
  for (const Event& event : context.history.events) {
    if (event.result != ENOSPC) continue;
    const Usage created = created_files.get_usage(event.return_time);
    const Usage removed = removed_files.get_usage(event.invoke_time);
    const uint64_t file_count = created.file_count - removed.file_count;
    const uint64_t block_count = created.block_count - removed.block_count;
    if (file_count < parameters.full_pool_file_count &&
        block_count < parameters.full_pool_block_count) {
      context.report(Promise::kCleanRefusal,
                     fmt::format("ENOSPC with at most {} of {} files, in {} of {} blocks",
                                 file_count, parameters.full_pool_file_count, block_count,
                                 parameters.full_pool_block_count),
                     {&event});
    }
  }
}

}  // namespace poolfs::fault
