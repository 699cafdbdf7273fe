#include "pool/remote/replicas/probe_tracker.h"

namespace poolfs {
namespace {

// Below the period of a host's heartbeats, which are small, and so end each stall.
constexpr std::chrono::milliseconds kMinStallDuration{150};
constexpr std::chrono::seconds kProbePeriod{1};
// One loss can be that of a link that drops packets of any size.
constexpr uint32_t kRequiredLossCount = 2;

}  // namespace

bool ProbeTracker::begin_probe(const std::string& address, const Result<ReplicaStatus>& status,
                               Duration stall_duration, Duration time) {
  const std::scoped_lock lock(mutex_);
  const bool is_primary = status && status->backup_log_id != 0 && status->is_overloaded == 0;
  if (!is_primary && address == primary_address_) reset_evidence();
  const bool is_needed =
      lost_probe_count_ != 0
          ? address == primary_address_ || (status && status->role == ReplicaRole::kBackup)
          : is_primary && stall_duration > kMinStallDuration;
  if (!is_needed) return false;
  const auto [entry, is_first] = probe_times_.try_emplace(address, time);
  if (!is_first && time - entry->second < kProbePeriod) return false;
  entry->second = time;
  if (is_primary) primary_address_ = address;
  return true;
}

void ProbeTracker::record_probe(const std::string& address, const Result<ReplicaStatus>& reply) {
  const std::scoped_lock lock(mutex_);
  if (address == primary_address_ && !reply && reply.error().code == ETIMEDOUT) {
    ++lost_probe_count_;
  } else if (address == primary_address_ || !reply) {
    reset_evidence();
  } else if (lost_probe_count_ != 0) {
    backup_address_ = address;
  }
}

bool ProbeTracker::has_lost_probes(const std::string& backup_address) {
  const std::scoped_lock lock(mutex_);
  return lost_probe_count_ >= kRequiredLossCount && backup_address == backup_address_;
}

void ProbeTracker::reset_evidence() {
  primary_address_.clear();
  lost_probe_count_ = 0;
  backup_address_.clear();
}

}  // namespace poolfs
