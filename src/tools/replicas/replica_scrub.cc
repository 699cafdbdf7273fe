#include "tools/replicas/replica_scrub.h"

#include <spdlog/spdlog.h>

#include <thread>

#include "common/bits.h"
#include "pool/remote/replicas/control_client.h"

namespace poolfs {
namespace {

constexpr ReportOptions kReportOptions{.timeout = std::chrono::seconds(5)};
constexpr int kMaxAttemptCount = 4;
// For a wait during which no catch-up makes progress.
constexpr std::chrono::seconds kProgressTimeout{30};
constexpr std::chrono::milliseconds kPollInterval{100};

Result<uint64_t> count_damaged_pages(const ReplicaReport& replica, const TokenKey& key) {
  const auto& [address, status] = replica;
  if (!status || (status->role != ReplicaRole::kPrimary && status->role != ReplicaRole::kBackup))
    return 0;
  ControlClient client(address, key, kReportOptions.timeout);
  uint64_t page_count = 0;
  for (uint64_t index = 0; index < divide_up(status->identity.file_size, kScrubSegmentSize);
       ++index) {
    const Result<Frame> reply = client.exchange_frames(make_frame(FrameType::kScrubRequest, index));
    if (!reply) {
      return make_error(reply.error().code, "cannot verify the file of {}: {}", address,
                        describe_error(reply.error()));
    }
    page_count += TRY(decode_message<uint64_t>(FrameType::kScrubReply, *reply));
  }
  return page_count;
}

struct DamagedPageCounts {
  uint64_t total = 0;
  uint64_t in_backup = 0;
};

Result<DamagedPageCounts> count_damaged_pages(const MemberReport& member, const TokenKey& key) {
  DamagedPageCounts counts;
  for (const ReplicaReport& replica : member.replicas) {
    const uint64_t page_count = TRY(count_damaged_pages(replica, key));
    counts.total += page_count;
    if (replica.status && &*replica.status == member.find_backup()) counts.in_backup = page_count;
  }
  return counts;
}

Result<MemberReport> wait_for_copies(const PoolUrl& url, size_t member_index, const TokenKey& key,
                                     uint32_t copy_count) {
  auto deadline = std::chrono::steady_clock::now() + kProgressTimeout;
  uint64_t synchronized_bytes = 0;
  while (std::chrono::steady_clock::now() < deadline) {
    MemberReport member = fetch_member_report(url.members[member_index], key, kReportOptions);
    // With --machines, a handover follows the catch-up of a former primary.
    const ReplicaStatus* backup = member.find_backup();
    const bool awaits_handover =
        backup != nullptr && backup->handover_reason == HandoverReason::kMove;
    if (member.get_copy_count() >= copy_count && (copy_count == 1 || !awaits_handover))
      return member;
    for (const auto& [address, status] : member.replicas) {
      if (status && status->role == ReplicaRole::kUnreplicated) return member;
      if (status && status->role == ReplicaRole::kJoining &&
          status->synchronized_bytes > synchronized_bytes) {
        synchronized_bytes = status->synchronized_bytes;
        deadline = std::chrono::steady_clock::now() + kProgressTimeout;
      }
    }
    std::this_thread::sleep_for(kPollInterval);
  }
  return make_error(ETIMEDOUT,
                    "member {} has had no {} for {} s; `poolfs status` shows each replica",
                    member_index, copy_count == 1 ? "primary" : "backup", kProgressTimeout.count());
}

// An intact backup takes over, because a catch-up would make its file incomplete, and would
// overwrite its copy of each damaged page that a host changes meanwhile.
Result<void> request_rejoin(const MemberReport& member, size_t member_index, bool is_backup_intact,
                            const TokenKey& key) {
  const ReplicaStatus* backup = member.find_backup();
  const ReplicaStatus* target =
      backup != nullptr && is_backup_intact ? member.find_primary() : backup;
  for (const auto& [address, status] : member.replicas) {
    if (!status || &*status != target) continue;
    ControlClient client(address, key, kReportOptions.timeout);
    const Frame reply =
        TRY(client.exchange_frames(make_frame(FrameType::kRejoinRequest, status->state_id)));
    if (TRY(decode_status(reply)).role == ReplicaRole::kUnassigned) return {};
    return make_error(EAGAIN,
                      "member {} has damaged pages, but {} cannot give up its role; repeat this "
                      "when `poolfs status` shows no warning for that member",
                      member_index, address);
  }
  return make_error(EAGAIN,
                    "member {} has damaged pages, and no running backup to repair them from; start "
                    "its second server, and repeat this after the catch-up",
                    member_index);
}

// Returns a description of the change, or "".
Result<std::string> repair_member(const PoolUrl& url, size_t index, const TokenKey& key) {
  const MemberReport member = TRY(wait_for_copies(url, index, key, 1));
  const auto [page_count, backup_page_count] = TRY(count_damaged_pages(member, key));
  if (page_count == 0) return "";
  TRY(request_rejoin(member, index, backup_page_count == 0, key));
  const uint64_t remaining_count =
      TRY(count_damaged_pages(TRY(wait_for_copies(url, index, key, 2)), key)).total;
  return fmt::format("repaired {} of {} damaged pages of member {} from its other copy",
                     page_count - std::min(remaining_count, page_count), page_count, index);
}

}  // namespace

Result<std::vector<std::string>> scrub_replicas(const PoolUrl& url, const TokenKey& key) {
  std::vector<std::string> errors;
  for (const MemberReport& member : fetch_member_reports(url, key, kReportOptions)) {
    for (const ReplicaReport& replica : member.replicas) {
      // A server that fails meanwhile is skipped, like one that was not running.
      const Result<uint64_t> result = count_damaged_pages(replica, key);
      if (!result) spdlog::warn("{}", describe_error(result.error()));
      const uint64_t page_count = result.value_or(0);
      if (page_count == 0) continue;
      errors.push_back(fmt::format("member {}: {} pages of its {} {} have a wrong checksum",
                                   replica.status->identity.member_index, page_count,
                                   get_role_name(replica.status->role), replica.address));
    }
  }
  return errors;
}

Result<std::vector<std::string>> repair_replicas(const PoolUrl& url, const TokenKey& key) {
  std::vector<std::string> changes;
  const size_t member_count = fetch_member_reports(url, key).size();
  for (size_t index = 0; index < member_count; ++index) {
    auto change = repair_member(url, index, key);
    // After a server has failed, the next attempt waits for the new primary.
    for (int count = 1; !change && count < kMaxAttemptCount; ++count)
      change = repair_member(url, index, key);
    if (!TRY(change).empty()) changes.push_back(*change);
  }
  return changes;
}

}  // namespace poolfs
