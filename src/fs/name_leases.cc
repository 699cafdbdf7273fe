#include "fs/name_leases.h"

#include "common/timestamp.h"
#include "fs/ancestors.h"

namespace poolfs {
namespace {

// The margin covers a reply that reaches its kernel late.
constexpr auto kDrainDuration = kNameLeaseDuration * 3 / 2;
constexpr int kDrainStepCount = 15;
// A program that removes many directories waits only once.
constexpr int64_t kSuspensionSeconds = 10;

Result<LeaseWord> load_lease_word(Context& context) {
  return LeaseWord::decode(TRY(context.txn.load(context.layout.get_lease_word())));
}

uint32_t get_seconds(Context& context) {
  return static_cast<uint32_t>(context.get_time() / kNanosecondsPerSecond);
}

Result<void> store_lease_state(Context& context, LeaseState state) {
  LeaseWord word = TRY(load_lease_word(context));
  if (state == LeaseState::kSuspended && word.state != state) ++word.epoch;
  word.state = state;
  word.change_seconds = get_seconds(context);
  return context.txn.store(context.layout.get_lease_word(), word.encode());
}

// Also true for a drain whose host has died.
bool has_suspension_ended(Context& context, const LeaseWord& word) {
  const auto age = static_cast<int32_t>(get_seconds(context) - word.change_seconds);
  return std::abs(int64_t{age}) >= kSuspensionSeconds;
}

}  // namespace

Result<void> check_lease_epoch(Context& context) {
  if (TRY(load_lease_word(context)).epoch == context.caller.lease_epoch) return {};
  return make_error(ENOLINK);
}

Result<LeaseGrant> load_name_lease(Context& context, const Inode& inode) {
  const InodeRecord& record = inode.record;
  if (!inode.is_directory()) return {};
  if (inode.is_sealed || inode.is_pinned_by_image) return LeaseGrant{NameLease::kPermanent};
  if (!record.has_flag(kPinned) && !record.has_flag(kLeased) && record.cache_tree == 0) return {};
  const LeaseWord word = TRY(load_lease_word(context));
  const bool is_granting = word.state == LeaseState::kGranting;
  if (record.has_flag(kPinned) || (record.has_flag(kLeased) && is_granting)) {
    return LeaseGrant{NameLease::kGranted, word.epoch};
  }
  if (!is_granting && !has_suspension_ended(context, word)) return {};
  return LeaseGrant{NameLease::kAvailable};
}

Result<void> require_no_name_lease(Context& context, const Inode& inode) {
  if (!inode.is_directory() || !inode.record.has_flag(kLeased) || inode.record.is_orphan())
    return {};
  if (TRY(load_lease_word(context)).state != LeaseState::kSuspended) {
    return context.request_preparation(Preparation::kDrainNameLeases);
  }
  return store_lease_state(context, LeaseState::kSuspended);
}

Result<void> replace_pin_by_leases(Context& context, Inode& directory) {
  directory.record.set_flag(kPinned, false);
  directory.record.set_flag(kLeased);
  return store_lease_state(context, LeaseState::kGranting);
}

Result<void> drain_name_leases(Volume& volume, const Caller& caller) {
  const Caller drainer{.stop_token = caller.stop_token};
  const PoolOffset address = volume.get_layout().get_lease_word();
  const auto start_draining = [&](Context& context) -> Result<std::optional<Stamp>> {
    const LeaseState state = TRY(load_lease_word(context)).state;
    if (state == LeaseState::kSuspended) return std::nullopt;
    if (state == LeaseState::kDraining) return get_stamp(TRY(context.txn.load_original(address)));
    TRY(store_lease_state(context, LeaseState::kDraining));
    return context.txn.get_stamp();
  };
  const auto drain_stamp = TRY(volume.run(drainer, Access::kCoordinate, start_draining));
  if (!drain_stamp) return {};
  if (caller.prepare_wait) caller.prepare_wait();
  for (int step = 0; step < kDrainStepCount; ++step) {
    if (caller.stop_token.stop_requested()) return make_error(EINTR);
    volume.get_environment().sleep_for(kDrainDuration / kDrainStepCount);
  }
  return volume.run(drainer, Access::kCoordinate, [&](Context& context) -> Result<void> {
    if (get_stamp(TRY(context.txn.load_original(address))) != drain_stamp) return {};
    return store_lease_state(context, LeaseState::kSuspended);
  });
}

Result<void> FileSystem::enable_name_leases(const Caller& caller, InodeNumber directory) {
  const auto enable_next = [&](Context& context) -> Result<bool> {
    if (const LeaseWord word = TRY(load_lease_word(context)); word.state != LeaseState::kGranting) {
      if (!has_suspension_ended(context, word)) return false;
      TRY(store_lease_state(context, LeaseState::kGranting));
    }
    const Inode start = TRY(load_directory(context, directory));
    if (start.record.cache_tree == 0) return false;
    for (const InodeNumber number : TRY(load_ancestors(context, start))) {
      Inode ancestor = TRY(load_inode(context, number));
      if (ancestor.record.has_flag(kPinned)) break;
      if (ancestor.record.has_flag(kLeased)) continue;
      // Every change that needs require_no_name_lease() lists the record too.
      ancestor.record.set_flag(kLeased);
      TRY(store_inode(context, ancestor));
      return true;
    }
    return false;
  };
  while (TRY(volume_->run(caller, Access::kCoordinate, enable_next))) {
  }
  return {};
}

}  // namespace poolfs
