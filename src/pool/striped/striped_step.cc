#include "pool/striped/striped_step.h"

#include "common/bits.h"
#include "pool/mapped/batch_executor.h"
#include "pool/striped/striped_member.h"

namespace poolfs {
namespace {

using enum PoolOperation::Kind;

bool changes_word(const PoolOperation& operation) {
  return operation.can_write() && operation.kind != kWrite;
}

}  // namespace

bool StripedStep::is_striped(const PoolOperation& operation) const {
  return operation.has_fixed_range() &&
         operation.offset + get_access_length(operation) > geometry_.region.offset;
}

void StripedStep::assign_operations(std::span<const PoolOperation> batch, BatchCursor& cursor,
                                    const Word& version) {
  for (MemberBatch& member : members_) {
    member.batch.clear();
    member.has_write = false;
    member.high_water_mark = version;
  }
  origin_indices_.clear();
  read_pieces_.clear();
  stripe_versions_.clear();
  version_ = version;
  operation_count_ = byte_count_ = 0;
  has_read_barrier_ = has_write_barrier_ = false;
  const bool is_first_step = cursor.operation_index == 0 && cursor.byte_index == 0;

  while (cursor.operation_index < batch.size()) {
    const PoolOperation& operation = batch[cursor.operation_index];
    const bool is_skipped = cursor.failed_index < batch.size() && operation.can_write();
    if (!is_skipped && !is_striped(operation)) {
      if (!has_room(operation.length)) break;
      add_operation(0, operation, cursor.operation_index);
    } else if (!is_skipped && cursor.byte_index < operation.length) {
      if (!try_add_piece(operation, cursor)) break;
      continue;
    }
    ++cursor.operation_index;
    cursor.byte_index = 0;
  }
  is_concurrent_ = can_run_concurrently();
  is_prevalidated_ = is_concurrent_ && !read_pieces_.empty() && is_first_step &&
                     cursor.operation_index == batch.size() && has_only_prevalidated_comparisons();
  if (is_prevalidated_) version_ = members_[0].batch.front().desired;
  if (is_concurrent_) append_version_loads();
}

bool StripedStep::can_run_concurrently() const {
  const std::vector<PoolOperation>& batch = members_[0].batch;
  if (batch.empty() || has_write_barrier_) return false;
  if (std::ranges::any_of(std::span(members_).subspan(1), &MemberBatch::has_write)) {
    return read_pieces_.empty();
  }
  // Member 0 may have to repeat its comparisons, so no change may depend on them.
  return !read_pieces_.empty() &&
         std::ranges::none_of(std::ranges::find(batch, kCompare, &PoolOperation::kind), batch.end(),
                              &PoolOperation::can_write);
}

bool StripedStep::has_only_prevalidated_comparisons() const {
  const Word version = members_[0].batch.front().desired;
  return version.tag == version_.tag &&
         std::ranges::all_of(members_[0].batch, [&](const PoolOperation& operation) {
           return operation.kind == kCompare && operation.desired == version;
         });
}

// The fences keep the distances of dependent operations.
void StripedStep::remove_executed_writes() {
  std::ranges::replace_if(members_[0].batch, &PoolOperation::can_write,
                          PoolOperation::make_fence());
}

// Each operation may bring a second one for its stripe's version word, and each member a high-water
// mark.
bool StripedStep::has_room(uint32_t length) const {
  return operation_count_ == 0 ||
         (2 * (operation_count_ + 1) + kMaxMemberCount <= kMaxBatchOperations &&
          byte_count_ + length + (operation_count_ + 1) * sizeof(Word) <= kMaxBatchBytes);
}

void StripedStep::add_operation(uint32_t member_index, const PoolOperation& operation,
                                size_t origin_index) {
  MemberBatch& member = members_[member_index];
  member.batch.push_back(operation);
  member.has_write |= operation.can_write();
  ++operation_count_;
  byte_count_ += operation.length;
  if (member_index != 0) return;
  origin_indices_.push_back(origin_index);
  has_read_barrier_ |= operation.kind > kWrite && operation.kind != kPrefetch;
  has_write_barrier_ |= changes_word(operation);
}

bool StripedStep::try_add_piece(const PoolOperation& operation, BatchCursor& cursor) {
  const StripePiece piece = geometry_.locate_offset(operation.offset + cursor.byte_index);
  const bool is_write = operation.kind == kWrite;
  PoolOperation part = operation;
  part.offset = piece.region.offset;
  part.length = std::min<uint64_t>(piece.region.size, operation.length - cursor.byte_index);
  if (is_write) {
    part.input = static_cast<const std::byte*>(operation.input) + cursor.byte_index;
  } else {
    part.output = static_cast<std::byte*>(operation.output) + cursor.byte_index;
  }
  if (!has_room(part.length)) return false;
  if (piece.member_index != 0 && is_write) {
    if (has_write_barrier_) return false;
    auto& [batch, has_write, high_water_mark] = members_[piece.member_index];
    if (!has_write)
      batch.push_back(PoolOperation::make_raise(get_high_water_mark_address(0), version_));
    batch.push_back(PoolOperation::make_raise(piece.version_word, {.value = version_.value}));
  } else if (piece.member_index != 0) {
    if (has_read_barrier_) return false;
    read_pieces_.push_back(piece);
  }
  add_operation(piece.member_index, part, cursor.operation_index);
  cursor.byte_index += part.length;
  return true;
}

void StripedStep::append_version_loads() {
  stripe_versions_.resize(read_pieces_.size());
  for (size_t index = 0; index < read_pieces_.size(); ++index) {
    members_[read_pieces_[index].member_index].batch.push_back(
        PoolOperation::make_load(read_pieces_[index].version_word, {&stripe_versions_[index], 1}));
  }
  // A restart of member 0 on an older copy lowers its positions, and this step may not ask it. A
  // writer in a later run has changed the run ID of the high-water mark. Its position is not read:
  // every write raises that, so with replicas this read would wait for their log.
  for (MemberBatch& member : std::span(members_).subspan(1)) {
    if (!is_prevalidated_ || member.batch.empty()) continue;
    member.batch.push_back(
        PoolOperation::make_read(get_high_water_mark_address(0) + offsetof(Word, tag),
                                 get_writable_bytes(member.high_water_mark.tag)));
  }
}

bool StripedStep::has_newer_stripe() const {
  return std::ranges::any_of(stripe_versions_,
                             [this](const Word& word) { return word.value > version_.value; }) ||
         std::ranges::any_of(members_, [this](const MemberBatch& member) {
           return member.high_water_mark.tag != version_.tag;
         });
}

void StripedStep::prepend_high_water_mark(uint32_t member_index, const Word& high_water_mark) {
  std::vector<PoolOperation>& batch = members_[0].batch;
  batch.insert(batch.begin(), PoolOperation::make_raise(get_high_water_mark_address(member_index),
                                                        high_water_mark));
}

bool StripedStep::copy_results(size_t failed_index, std::span<PoolOperation> batch,
                               BatchCursor& cursor) const {
  const std::vector<PoolOperation>& results = members_[0].batch;
  const size_t high_water_mark_count = results.size() - origin_indices_.size();
  if (failed_index < high_water_mark_count) return false;
  for (size_t index = high_water_mark_count; index < results.size(); ++index) {
    const size_t origin_index = origin_indices_[index - high_water_mark_count];
    batch[origin_index].observed = results[index].observed;
    if (index == failed_index) cursor.failed_index = std::min(cursor.failed_index, origin_index);
  }
  return true;
}

}  // namespace poolfs
