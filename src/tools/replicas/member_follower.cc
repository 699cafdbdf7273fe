#include "tools/replicas/member_follower.h"

#include <spdlog/spdlog.h>

#include "common/thread/interruptible_sleep.h"
#include "tools/replicas/replication_report.h"

namespace poolfs {
namespace {

constexpr std::chrono::milliseconds kPollPeriod{500};

}  // namespace

MemberFollower::MemberFollower(MemberAddresses addresses, const TokenKey& key)
    : addresses_(std::move(addresses)) {
  if (addresses_.empty()) return;
  poller_ = std::jthread([this, key](const std::stop_token& stop_token) {
    pthread_setname_np(pthread_self(), "member-follower");
    while (sleep_unless_stopped(kPollPeriod, stop_token)) update_addresses(key);
  });
}

MemberAddresses MemberFollower::get_addresses() {
  const std::scoped_lock lock(mutex_);
  return addresses_;
}

void MemberFollower::update_addresses(const TokenKey& key) {
  const MemberReport member = fetch_member_report(get_addresses(), key, {.is_from_server = true});
  const std::scoped_lock lock(mutex_);
  for (const auto& [address, status] : member.replicas) {
    if (!status && member.get_copy_count() == 2) {
      std::erase(addresses_, address);
    } else if (std::ranges::count(addresses_, address) == 0) {
      spdlog::info("{} is a possible arbiter", address);
      addresses_.push_back(address);
    }
  }
}

}  // namespace poolfs
