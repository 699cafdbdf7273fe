#include "pool/partitioned/member_connection.h"

#include <array>
#include <vector>

#include "common/bits.h"
#include "pool/integrity/batch_history.h"

namespace poolfs {

bool contains_batch(std::span<const Word> runs, const Word& high_water_mark) {
  const auto run = std::ranges::find(runs, high_water_mark.tag, &Word::tag);
  return high_water_mark.tag == 0 || (run != runs.end() && run->value >= high_water_mark.value);
}

Result<MemberLabel> fetch_label(Pool& member) {
  const auto connection = member.create_connection(0);
  MemberLabel label;
  auto read = PoolOperation::make_read(kMemberLabelOffset, get_writable_bytes(label));
  Result<size_t> result;
  do {
    TRY(connection->reconnect({}));
    if (member.get_size() >= kMemberHeaderSize) result = connection->execute({&read, 1}, {});
  } while (!result && result.error().code == ECONNRESET);
  TRY(std::move(result));
  return label;
}

namespace {

Result<MemberLabel> read_label(Pool& member) {
  const MemberLabel label = TRY(fetch_label(member));
  if (label.geometry.is_striped()) return make_striped_pool_error(member.get_location());
  if (!label.is_valid()) {
    return make_error(EINVAL, "{}: not a member of a partitioned pool; see --partitions of mkfs",
                      member.get_location());
  }
  // A server keeps no history for a pool whose superblock it cannot decode.
  if (member.get_latest_point().run_id == 0 || member.get_size() < label.get_file_size()) {
    return make_corruption_error(
        "{}: the member is corrupt or truncated; see the log of its server", member.get_location());
  }
  return label;
}

}  // namespace

Result<Word> MemberConnection::get_latest_word() {
  const HistoryPoint point = pool_.get_latest_point();
  if (point.run_id == run_id_) return Word{point.position, point.run_id};
  is_connected_ = false;
  return make_error(ECONNRESET, "{}: the server has restarted", pool_.get_location());
}

Result<size_t> MemberConnection::check_result(Result<size_t> result) {
  if (result) TRY(get_latest_word());
  is_connected_ = is_connected_ && result;
  return result;
}

Result<void> MemberConnection::ensure_connected(const std::stop_token& stop_token) {
  if (is_connected_ && get_latest_word()) return {};
  TRY(connection_->reconnect(stop_token));
  run_id_ = pool_.get_latest_point().run_id;
  is_connected_ = true;
  return {};
}

Result<void> MemberConnection::load_words(PoolOffset address, std::span<Word> words,
                                          const std::stop_token& stop_token) {
  auto load = PoolOperation::make_load(address, words);
  TRY(execute_batch({&load, 1}, stop_token));
  return {};
}

namespace {

// Verifies all members in parallel, since a failover waits for this.
class HighWaterMarkVerifier {
 public:
  HighWaterMarkVerifier(std::span<MemberConnection> members,
                        std::span<const HighWaterMarkPair> pairs, const std::stop_token& stop_token)
      : members_(members), pairs_(pairs), stop_token_(stop_token), states_(members.size()) {}

  // Returns false if a high-water mark changed meanwhile.
  Result<bool> try_verification() {
    // The high-water marks are loaded first, because a later value could exceed the loaded history.
    TRY(load_arrays(&HighWaterMarkPair::holder_index, get_high_water_mark_address(0),
                    &MemberState::high_water_marks));
    TRY(load_arrays(&HighWaterMarkPair::subject_index, kBatchHistoryOffset, &MemberState::runs));
    for (const auto& [holder_index, subject_index] : pairs_)
      TRY(check_high_water_mark(holder_index, subject_index));
    TRY(execute_batches());
    const auto has_verified_run = [](const PoolOperation& swap) {
      return swap.observed == swap.expected || swap.observed.tag == swap.desired.tag;
    };
    return std::ranges::all_of(states_, [&](const MemberState& state) {
      return std::ranges::all_of(state.batch, has_verified_run);
    });
  }

 private:
  struct MemberState {
    std::array<Word, kMaxMemberCount> high_water_marks;
    std::array<Word, kBatchHistoryRunCount> runs;
    std::vector<PoolOperation> batch;
  };

  Result<void> load_arrays(uint32_t HighWaterMarkPair::*index, PoolOffset address, auto array) {
    for (MemberState& state : states_) state.batch.clear();
    for (const HighWaterMarkPair& pair : pairs_) {
      MemberState& state = states_[pair.*index];
      state.batch = {PoolOperation::make_load(address, state.*array)};
    }
    TRY(execute_batches());
    for (MemberState& state : states_) state.batch.clear();
    return {};
  }

  // Finishes every started batch, also after an error.
  Result<void> execute_batches() {
    for (size_t index = 0; index < members_.size(); ++index) {
      if (!states_[index].batch.empty())
        members_[index].start_batch(states_[index].batch, stop_token_);
    }
    Result<size_t> first_failure;
    for (size_t index = 0; index < members_.size(); ++index) {
      if (states_[index].batch.empty()) continue;
      Result<size_t> result = members_[index].finish_batch(states_[index].batch, stop_token_);
      if (first_failure) first_failure = std::move(result);
    }
    return first_failure.map([](size_t) {});
  }

  // Adds a CAS to the holder's batch if the subject has a new run.
  Result<void> check_high_water_mark(uint32_t holder_index, uint32_t subject_index) {
    MemberConnection& subject = members_[subject_index];
    const Word& high_water_mark = states_[holder_index].high_water_marks.at(subject_index);
    if (!contains_batch(states_[subject_index].runs, high_water_mark)) {
      return make_error(ESTALE,
                        "{}: member {} is an older copy or was created again: it lacks batch {}, "
                        "on which member {} ({}) depends; serve its latest file, or run `poolfs "
                        "fsck --accept --force` on the file of every member",
                        subject.get_location(), subject_index, high_water_mark.value, holder_index,
                        members_[holder_index].get_location());
    }
    if (high_water_mark.tag == subject.get_run_id()) return {};
    states_[holder_index].batch.push_back(
        PoolOperation::make_cas(get_high_water_mark_address(subject_index), high_water_mark,
                                TRY(subject.get_latest_word())));
    return {};
  }

  const std::span<MemberConnection> members_;
  const std::span<const HighWaterMarkPair> pairs_;
  const std::stop_token& stop_token_;
  std::vector<MemberState> states_;
};

}  // namespace

Result<void> verify_high_water_marks(std::span<MemberConnection> members,
                                     std::span<const HighWaterMarkPair> pairs,
                                     const std::stop_token& stop_token) {
  HighWaterMarkVerifier verifier(members, pairs, stop_token);
  while (!TRY(verifier.try_verification())) {
  }
  return {};
}

Result<void> clear_high_water_marks(const PoolMemory& member) {
  for (uint32_t index = 0; index < kMaxMemberCount; ++index) {
    // The position stays, as evidence that the member has been in use.
    const Word high_water_mark = TRY(member.load_word(get_high_water_mark_address(index)));
    TRY(member.swap_word(get_high_water_mark_address(index), high_water_mark,
                         {.value = high_water_mark.value}));
  }
  return {};
}

Result<void> check_member_labels(std::span<const std::shared_ptr<Pool>> members) {
  std::vector<MemberLabel> labels;
  std::array<const Pool*, kMaxMemberCount> members_by_label{};
  for (const auto& member : members) {
    const MemberLabel& label = labels.emplace_back(TRY(read_label(*member)));
    if (label.geometry != labels.front().geometry) {
      return make_error(EINVAL, "{} and {} are members of different pools",
                        members.front()->get_location(), member->get_location());
    }
    if (const Pool* other = std::exchange(members_by_label[label.member_index], member.get())) {
      return make_error(EINVAL, "{} and {} are both member {} of the pool", other->get_location(),
                        member->get_location(), label.member_index);
    }
  }
  const MemberGeometry& geometry = labels.front().geometry;
  if (members.size() < geometry.member_count) {
    return make_error(EINVAL, "the pool of {} has {} members, and the URL lacks member {}",
                      members.front()->get_location(), geometry.member_count,
                      std::ranges::find(members_by_label, nullptr) - members_by_label.begin());
  }
  for (uint32_t index = 0; index < members.size(); ++index) {
    if (labels[index].member_index == index) continue;
    return make_error(EINVAL, "{} is member {}, but the URL lists it as member {}, which is {}",
                      members[index]->get_location(), labels[index].member_index, index,
                      members_by_label[index]->get_location());
  }
  return {};
}

}  // namespace poolfs
