// The calls that a pool of several members forwards to each of them.
#pragma once

#include <algorithm>

#include "pool/pool.h"

namespace poolfs {

class MultiMemberPool : public Pool {
 public:
  const std::string& get_location() const final { return location_; }
  bool is_remote() const final { return members_.front()->is_remote(); }
  uint32_t get_member_count() const final { return static_cast<uint32_t>(members_.size()); }

  std::vector<ServerStatus> get_server_statuses() final {
    std::vector<ServerStatus> statuses;
    for (const auto& member : members_)
      std::ranges::copy(member->get_server_statuses(), std::back_inserter(statuses));
    return statuses;
  }

  std::vector<TrafficMeter*> list_member_meters() final {
    std::vector<TrafficMeter*> meters;
    for (const auto& member : members_)
      std::ranges::copy(member->list_member_meters(), std::back_inserter(meters));
    return meters;
  }

  Result<void> revoke_incarnation(uint64_t incarnation) final {
    for (const auto& member : members_) TRY(member->revoke_incarnation(incarnation));
    return {};
  }

  Result<void> revoke_with_retries(uint64_t incarnation, const std::stop_token& stop_token) final {
    for (const auto& member : members_) TRY(member->revoke_with_retries(incarnation, stop_token));
    return {};
  }

 protected:
  MultiMemberPool(std::string location, std::vector<std::shared_ptr<Pool>> members)
      : location_(std::move(location)), members_(std::move(members)) {}

  std::span<const std::shared_ptr<Pool>> get_members() const { return members_; }

 private:
  const std::string location_;
  const std::vector<std::shared_ptr<Pool>> members_;
};

}  // namespace poolfs
