#include "pool/partitioned/run_verifier.h"

namespace poolfs {
namespace {

// A claim only saves work: a process waits this long for the claimant, and then verifies the run.
constexpr std::chrono::milliseconds kMaxClaimWait{500};
constexpr std::chrono::milliseconds kMinPollDelay{1};
constexpr std::chrono::milliseconds kMaxPollDelay{32};

// The value is {run ID / 2: 63, is_verified: 1}. The tag stays 0, which is a clean word.
Word make_run_word(uint64_t run_id, bool is_verified) {
  return {.value = (run_id & ~uint64_t{1}) | (is_verified ? 1 : 0)};
}

// Replaces the claim of a run that has failed its verification, so that nobody waits for it.
Word make_refusal_word(uint64_t run_id) { return make_run_word(~run_id, false); }

Result<void> retry_after_resets(const auto& function) {
  while (true) {
    Result<void> result = function();
    if (result || result.error().code != ECONNRESET) return result;
  }
}

}  // namespace

RunVerifier::RunVerifier(const PartitionMap& map, std::span<const std::shared_ptr<Pool>> members,
                         Environment& environment)
    : map_(map), members_(members), environment_(environment) {
  while (states_.size() < members.size()) states_.emplace_back(environment);
}

PartitionSet RunVerifier::select_unverified(PartitionSet partitions) const {
  PartitionSet unverified;
  for (const PartitionIndex partition : partitions) {
    if (!is_verified(partition, members_[to_integer(partition)]->get_latest_point().run_id))
      unverified.insert(partition);
  }
  return unverified;
}

std::vector<MemberConnection> RunVerifier::create_connections() const {
  std::vector<MemberConnection> connections;
  for (const auto& member : members_) connections.emplace_back(*member, 0);
  return connections;
}

Result<void> RunVerifier::verify_runs(PartitionSet partitions, const std::stop_token& stop_token) {
  partitions = select_unverified(partitions);
  if (partitions.empty()) return {};
  const SingleFlight::Attempt attempt =
      states_[to_integer(*partitions.begin())].verification.begin_or_await_attempt(stop_token);
  if (select_unverified(partitions).empty()) return {};
  std::vector<MemberConnection> members = create_connections();
  return retry_after_resets(
      [&] { return try_verification(members, select_unverified(partitions), stop_token); });
}

Result<RunVerifier::RunState> RunVerifier::claim_run(MemberConnection& member,
                                                     const std::stop_token& stop_token) const {
  TRY(member.ensure_connected(stop_token));
  Word word;
  TRY(member.load_words(map_.verified_run_word, {&word, 1}, stop_token));
  if (word == make_run_word(member.get_run_id(), true)) return RunState::kVerified;
  if (word == make_refusal_word(member.get_run_id())) return RunState::kRefused;
  auto swap = PoolOperation::make_cas(map_.verified_run_word, word,
                                      make_run_word(member.get_run_id(), false), true);
  if (word == swap.desired || TRY(member.execute_batch({&swap, 1}, stop_token)) == 0)
    return RunState::kClaimedElsewhere;
  return RunState::kClaimedHere;
}

Result<void> RunVerifier::try_verification(std::span<MemberConnection> members,
                                           PartitionSet partitions,
                                           const std::stop_token& stop_token) {
  const auto record_run = [&](PartitionIndex partition) {
    const uint32_t index = to_integer(partition);
    states_[index].verified_run_id = members[index].get_run_id();
  };
  for (std::chrono::milliseconds total_wait{};;) {
    bool has_claim = false;
    for (const PartitionIndex partition : std::exchange(partitions, {})) {
      const RunState state = TRY(claim_run(members[to_integer(partition)], stop_token));
      state == RunState::kVerified ? record_run(partition) : partitions.insert(partition);
      has_claim |= state == RunState::kClaimedHere || state == RunState::kRefused;
    }
    if (partitions.empty()) return {};
    if (has_claim || total_wait >= kMaxClaimWait) break;
    const auto delay = std::clamp(total_wait / 2, kMinPollDelay, kMaxPollDelay);
    environment_.sleep_for(delay);
    total_wait += delay;
  }

  std::vector<HighWaterMarkPair> pairs;
  for (uint32_t holder_index = 0; holder_index < members.size(); ++holder_index) {
    TRY(members[holder_index].ensure_connected(stop_token));
    for (const PartitionIndex subject : partitions) {
      if (to_integer(subject) != holder_index) pairs.push_back({holder_index, to_integer(subject)});
    }
  }
  Result<void> result = verify_high_water_marks(members, pairs, stop_token);
  if (!result && result.error().code != ESTALE) return result;
  for (const PartitionIndex partition : partitions) {
    MemberConnection& member = members[to_integer(partition)];
    const uint64_t run_id = member.get_run_id();
    const Word outcome = result ? make_run_word(run_id, true) : make_refusal_word(run_id);
    // The run of another member may have caused an earlier refusal.
    std::array swaps = {
        PoolOperation::make_cas(map_.verified_run_word, make_run_word(run_id, false), outcome),
        PoolOperation::make_cas(map_.verified_run_word, make_refusal_word(run_id), outcome)};
    TRY(member.execute_batch(std::span(swaps).first(result ? 2 : 1), stop_token));
    if (result) record_run(partition);
  }
  return result;
}

Result<void> RunVerifier::renew_mark(PartitionIndex holder, PartitionIndex subject,
                                     const std::stop_token& stop_token) {
  std::vector<MemberConnection> members = create_connections();
  const HighWaterMarkPair pair{to_integer(holder), to_integer(subject)};
  return retry_after_resets([&]() -> Result<void> {
    TRY(members[pair.holder_index].ensure_connected(stop_token));
    TRY(members[pair.subject_index].ensure_connected(stop_token));
    // A mark must not name a run that another holder would refuse.
    TRY(verify_runs(PartitionSet::make(subject), stop_token));
    return verify_high_water_marks(members, {&pair, 1}, stop_token);
  });
}

}  // namespace poolfs
