#include "tools/replicas/replica_scrub.h"

#include <spdlog/spdlog.h>

#include <numeric>
#include <thread>

#include "common/bits.h"
#include "pool/remote/replicas/control_client.h"

namespace poolfs {
namespace {

constexpr ReportOptions kReportOptions{.timeout = std::chrono::seconds(5)};
constexpr int kMaxAttemptCount = 4;
// For a wait during which no election or repair makes progress.
constexpr std::chrono::seconds kProgressTimeout{30};
constexpr std::chrono::milliseconds kPollInterval{100};
// The requests that are sent at once occupy one of the server's event loops for about 1 ms each.
constexpr size_t kPipelineDepth = 8;

// The segments of one running replica that may have damaged pages.
class ReplicaScrub {
 public:
  ReplicaScrub(const ReplicaReport& replica, const TokenKey& key)
      : address_(replica.address), client_(replica.address, key, kReportOptions.timeout) {
    const auto& status = replica.status;
    if (status && (status->role == ReplicaRole::kPrimary || status->role == ReplicaRole::kBackup))
      segments_.resize(divide_up(status->get_required_size(), kScrubSegmentSize));
    std::iota(segments_.begin(), segments_.end(), 0);
  }

  // Returns the totals. Later calls skip the segments that were intact.
  Result<ScrubReply> scrub_segments(ScrubMode mode) {
    return exchange_requests(mode).map_error([this](const Error& error) {
      return make_error(error.code, "cannot verify the file of {}: {}", address_,
                        describe_error(error))
          .value();
    });
  }

  // Returns the totals from when no repair was pending.
  Result<ScrubReply> wait_for_repairs() {
    auto deadline = std::chrono::steady_clock::now();
    for (uint64_t min_count = UINT64_MAX;; std::this_thread::sleep_for(kPollInterval)) {
      const ScrubReply totals = TRY(scrub_segments(ScrubMode::kRepair));
      if (totals.pending_page_count == 0) return totals;
      const auto now = std::chrono::steady_clock::now();
      if (totals.pending_page_count < min_count) deadline = now + kProgressTimeout;
      min_count = std::min(min_count, totals.pending_page_count);
      if (now < deadline) continue;
      return make_error(ETIMEDOUT,
                        "{} has repaired no page for {} s; `poolfs status` shows its role",
                        address_, kProgressTimeout.count());
    }
  }

 private:
  Result<ScrubReply> exchange_requests(ScrubMode mode) {
    ScrubReply totals;
    std::vector<uint64_t> damaged_segments;
    for (size_t position = 0; position < segments_.size(); ++position) {
      const bool starts_group = position % kPipelineDepth == 0;
      ByteBuffer requests;
      for (size_t next = position;
           starts_group && next < std::min(position + kPipelineDepth, segments_.size()); ++next) {
        append_to_buffer(requests,
                         make_frame(FrameType::kScrubRequest, ScrubRequest{segments_[next], mode}));
      }
      const Frame frame =
          TRY(starts_group ? client_.exchange_frames(requests) : client_.receive_next_reply());
      const auto reply = TRY(decode_message<ScrubReply>(FrameType::kScrubReply, frame));
      totals.damaged_page_count += reply.damaged_page_count;
      totals.pending_page_count += reply.pending_page_count;
      totals.accepted_page_count += reply.accepted_page_count;
      if (reply.damaged_page_count != 0) damaged_segments.push_back(segments_[position]);
    }
    segments_ = std::move(damaged_segments);
    return totals;
  }

  std::string address_;
  ControlClient client_;
  std::vector<uint64_t> segments_;
};

// What the repair of a member needs to find its replicas again.
struct MemberLocation {
  size_t index = 0;
  MemberAddresses addresses;
  ReportOptions options = kReportOptions;
};

Result<MemberReport> wait_for_primary(const MemberLocation& location, const TokenKey& key) {
  const auto is_unreplicated = [](const ReplicaReport& replica) {
    return replica.status && replica.status->role == ReplicaRole::kUnreplicated;
  };
  const auto deadline = std::chrono::steady_clock::now() + kProgressTimeout;
  while (std::chrono::steady_clock::now() < deadline) {
    MemberReport member = fetch_member_report(location.addresses, key, location.options);
    if (member.find_primary() != nullptr || std::ranges::any_of(member.replicas, is_unreplicated))
      return member;
    std::this_thread::sleep_for(kPollInterval);
  }
  return make_error(ETIMEDOUT,
                    "member {} has had no primary for {} s; `poolfs status` shows each replica",
                    location.index, kProgressTimeout.count());
}

tl::unexpected<Error> make_no_backup_error(size_t member_index) {
  return make_error(EAGAIN,
                    "member {} has damaged pages, and no running backup to repair them from; "
                    "start its second server, and repeat this after the catch-up",
                    member_index);
}

// Returns a description of the change, or "".
Result<std::string> repair_member(const MemberLocation& location, const TokenKey& key) {
  const size_t index = location.index;
  const MemberReport member = TRY(wait_for_primary(location, key));
  std::vector<ReplicaScrub> scrubs;
  uint64_t page_count = 0;
  for (const ReplicaReport& replica : member.replicas) {
    page_count += TRY(scrubs.emplace_back(replica, key).scrub_segments(ScrubMode::kRepair))
                      .damaged_page_count;
  }
  if (page_count == 0) return "";
  uint64_t remaining_count = 0;
  for (ReplicaScrub& scrub : scrubs)
    remaining_count += TRY(scrub.wait_for_repairs()).damaged_page_count;
  std::string change =
      fmt::format("repaired {} of {} damaged pages of member {} from its other copy",
                  page_count - std::min(remaining_count, page_count), page_count, index);
  if (remaining_count == 0) return change;
  const auto primary = std::ranges::find_if(member.replicas, [](const ReplicaReport& replica) {
    return replica.status && replica.status->is_serving();
  });
  if (primary == member.replicas.end()) return make_no_backup_error(index);
  const ScrubReply totals =
      TRY(scrubs[primary - member.replicas.begin()].scrub_segments(ScrubMode::kAccept));
  // The counts describe the member only if its primary has had the same backup throughout.
  const MemberReport current = TRY(wait_for_primary(location, key));
  if (current.find_backup() == nullptr || current.find_primary()->join_log_id != 0)
    return make_no_backup_error(index);
  if (current.find_primary()->backup_log_id != primary->status->backup_log_id ||
      member.find_backup() == nullptr) {
    return make_error(EAGAIN,
                      "member {} has damaged pages, and its replicas have changed their roles "
                      "during the verification; repeat this once the pool is redundant",
                      index);
  }
  // The other repairs would take everything that such a page refers to for leaked.
  if (totals.damaged_page_count > totals.accepted_page_count) {
    return make_error(EUCLEAN,
                      "member {} has {} pages that are damaged in both copies, and for which hosts "
                      "have no checksums; to save the other files, stop the servers, run `poolfs "
                      "fsck --accept --force` on one file of each member, and export that pool",
                      index, totals.damaged_page_count - totals.accepted_page_count);
  }
  return fmt::format("{}, and left {} pages to the checksums of their files", change,
                     totals.accepted_page_count);
}

}  // namespace

Result<std::vector<std::string>> scrub_replicas(const PoolUrl& url, const TokenKey& key) {
  std::vector<std::string> errors;
  for (const MemberReport& member : fetch_member_reports(url, key, kReportOptions)) {
    for (const ReplicaReport& replica : member.replicas) {
      // A server that fails meanwhile is skipped, like one that was not running.
      const auto result = ReplicaScrub(replica, key).scrub_segments(ScrubMode::kCount);
      if (!result) spdlog::warn("{}", describe_error(result.error()));
      const uint64_t page_count = result.value_or(ScrubReply()).damaged_page_count;
      if (page_count == 0) continue;
      errors.push_back(fmt::format("member {}: {} pages of its {} {} have a wrong checksum",
                                   replica.status->identity.member_index, page_count,
                                   get_role_name(replica.status->role), replica.address));
    }
  }
  return errors;
}

Result<std::vector<std::string>> repair_replicas(const PoolUrl& url, const TokenKey& key) {
  const std::vector<MemberReport> members = fetch_member_reports(url, key);
  MemberLocation location;
  for (const MemberReport& member : members) {
    if (const ReplicaStatus* primary = member.find_primary())
      location.options.pool_id = primary->identity.pool_id;
  }
  std::vector<std::string> changes;
  for (; location.index < members.size(); ++location.index) {
    location.addresses.clear();
    std::ranges::transform(members[location.index].replicas, std::back_inserter(location.addresses),
                           &ReplicaReport::address);
    auto change = repair_member(location, key);
    // After a server has failed, the next attempt waits for the new primary.
    for (int count = 1; !change && change.error().code != EUCLEAN && count < kMaxAttemptCount;
         ++count)
      change = repair_member(location, key);
    if (!TRY(change).empty()) changes.push_back(*change);
  }
  return changes;
}

}  // namespace poolfs
