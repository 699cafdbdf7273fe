#include "replication_simulation/simulator/history_checker.h"

namespace poolfs::replication_simulation {

Word HistoryChecker::get_latest_head(size_t register_index) const {
  const std::vector<uint64_t>& writer_ids = writer_ids_[register_index];
  return {writer_ids.size() - 1, writer_ids.back()};
}

Call HistoryChecker::begin_call(const SessionGroup& group, size_t register_index,
                                std::optional<Word> expected) {
  Call call{.register_index = register_index,
            .min_version = get_latest_head(register_index).value,
            .previous_position = latest_position_,
            .is_revoked = revoked_groups_.contains(group)};
  if (expected) {
    call.expected = *expected;
    call.desired = {expected->value + 1, writes_.size()};
    writes_.push_back({call});
  }
  return call;
}

Result<void> HistoryChecker::record_head(size_t register_index, const Word& head) {
  if (head == Word{}) return {};
  Write* write = head.tag < writes_.size() ? &writes_[head.tag] : nullptr;
  if (write == nullptr || write->has_failed || write->call.desired != head ||
      write->call.register_index != register_index) {
    return make_error(EIO, "register {} has the head {}/{}, which no successful write has stored",
                      register_index, head.value, head.tag);
  }
  write->is_observed = true;
  std::vector<uint64_t>& writer_ids = writer_ids_[register_index];
  if (head.value == writer_ids.size()) writer_ids.push_back(head.tag);
  if (writer_ids[head.value] == head.tag) return {};
  return make_error(EIO, "writes {} and {} have both created version {} of register {}",
                    writer_ids[head.value], head.tag, head.value, register_index);
}

Result<void> HistoryChecker::complete_call(const Call& call, const Word& observed,
                                           uint64_t position) {
  if (call.is_revoked) return make_error(EIO, "a call has succeeded in a revoked epoch");
  if (observed.value < call.min_version) {
    return make_error(EIO, "register {} has version {} after version {} was confirmed",
                      call.register_index, observed.value, call.min_version);
  }
  TRY(record_head(call.register_index, observed));
  uint64_t min_position = writes_[observed.tag].position;
  if (call.desired != Word{}) {
    Write& write = writes_[call.desired.tag];
    write.has_failed = observed != call.expected;
    if (!write.has_failed || write.is_observed) TRY(record_head(call.register_index, call.desired));
    if (!write.has_failed) min_position = call.previous_position + 1;
    write.position = position;
  }
  latest_position_ = std::max(latest_position_, position);
  if (position >= min_position) return {};
  return make_error(EIO, "a reply has position {}, but must have at least {}", position,
                    min_position);
}

}  // namespace poolfs::replication_simulation
