#include "pool/striped_member.h"

#include <array>
#include <vector>

#include "common/bits.h"
#include "pool/batch_history.h"

namespace poolfs {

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
  if (!label.is_valid()) {
    return make_error(EINVAL,
                      "{}: not a member of a striped pool; see --servers and --member of mkfs",
                      member.get_location());
  }
  // A server keeps no history for a pool whose superblock it cannot decode.
  if (member.get_latest_point().run_id == 0 ||
      member.get_size() < label.geometry.get_member_size(label.member_index)) {
    return make_error(EIO, "{}: the member is corrupt or truncated; see the log of its server",
                      member.get_location());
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
  if (is_connected_) return {};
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

Result<void> MemberConnection::verify_witness(MemberConnection& subject,
                                              const std::stop_token& stop_token) {
  const PoolOffset address = get_witness_address(subject.index_);
  while (true) {
    // The witness is loaded first, because a later value could exceed the loaded history.
    Word witness;
    TRY(load_words(address, {&witness, 1}, stop_token));
    std::array<Word, kBatchHistoryRunCount> runs;
    TRY(subject.load_words(kBatchHistoryOffset, runs, stop_token));
    const auto* run = std::ranges::find(runs, witness.tag, &Word::tag);
    if (witness.tag != 0 && (run == runs.end() || run->value < witness.value)) {
      return make_error(ESTALE,
                        "{}: member {} is an older copy or was created again: it lacks batch {}, "
                        "on which member {} ({}) depends; serve its latest file, or run `poolfs "
                        "fsck --accept --force` on the file of every member",
                        subject.pool_.get_location(), subject.index_, witness.value, index_,
                        pool_.get_location());
    }
    if (witness.tag == subject.run_id_) return {};
    auto swap = PoolOperation::make_cas(address, witness, TRY(subject.get_latest_word()), true);
    if (TRY(execute_batch({&swap, 1}, stop_token)) == 1) return {};
  }
}

Result<void> clear_witnesses(const PoolMemory& member) {
  for (uint32_t index = 0; index < kMaxMemberCount; ++index) {
    // The position stays, as evidence that the member has been in use.
    const Word witness = TRY(member.load_word(get_witness_address(index)));
    TRY(member.swap_word(get_witness_address(index), witness, {.value = witness.value}));
  }
  return {};
}

Result<StripeGeometry> read_stripe_geometry(std::span<const std::shared_ptr<Pool>> members) {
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
  const StripeGeometry& geometry = labels.front().geometry;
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
  return geometry;
}

}  // namespace poolfs
