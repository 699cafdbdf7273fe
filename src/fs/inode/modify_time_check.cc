#include "fs/inode/modify_time_check.h"

#include "fs/inode/inode.h"

namespace poolfs {

Timestamp ModifyTimeCheck::renew_outdated_time(const Caller& caller, InodeNumber number,
                                               Timestamp time) const {
  if (!volume_.is_remote()) return time;
  const auto clock_word =
      volume_.get_membership().get_pool_context().metadata_cache->words.find(ClockWord::get_address(
          volume_.get_layout(), volume_.get_layout().get_home_partition(number)));
  // A slow link explains a short delay, and a renewal would then make an input newer than its
  // output. After a longer one, an output may have been built from the content before the change.
  constexpr std::chrono::nanoseconds kMaxToleratedDuration = std::chrono::seconds(1);
  const auto duration = std::min<std::chrono::nanoseconds>(
      volume_.get_environment().get_monotonic_time() - start_time_, kMaxToleratedDuration);
  if (!clock_word ||
      ClockWord::decode(clock_word->value).time <= time + (duration + kTickInterval).count()) {
    return time;
  }
  const auto renew_time = [&](Context& context) -> Result<Timestamp> {
    Inode inode = TRY(load_inode(context, number));
    if (TRY(load_times(context, inode))[kModifyTimeWord] != time) return time;
    TRY(update_modify_time(context, inode));
    return context.get_time();
  };
  // An error is ignored, since the change itself has committed.
  return volume_.run(caller, Access::kWrite, renew_time).value_or(time);
}

}  // namespace poolfs
