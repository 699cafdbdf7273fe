#pragma once

#include <algorithm>
#include <chrono>
#include <cstdint>
#include <optional>

namespace poolfs::fuse {

// Bounds the size that the kernel caches for a file, from which it computes the offset of an append
// and the end of the file for asynchronous reads. The daemon cannot know it exactly: the kernel
// silently drops the attributes in a reply that overlapped another request on that file.
//
// 1. The cached size is in `current_`, once the kernel has processed the replies that were sent.
// 2. A WRITE or SETATTR that has not been answered yet was computed from a size in `current_` or in
//    `superseded_`. The kernel runs one append or truncation of a file at a time, so the end of
//    one empties `superseded_`.
class CachedSize {
 public:
  using Clock = std::chrono::steady_clock;

  explicit CachedSize(uint64_t size) : latest_(size), current_{size, size} {}

  // The size that the kernel has unless it dropped a reply.
  uint64_t get_latest() const { return latest_; }
  uint64_t get_upper_bound() const { return current_.high; }
  uint64_t get_current_lower_bound() const { return current_.low; }
  uint64_t get_lower_bound() const { return superseded_.value_or(current_).merge(current_).low; }
  // The distance from the largest possible size up to `offset`.
  uint64_t get_gap_before(uint64_t offset) const {
    return offset - std::min(offset, superseded_.value_or(current_).merge(current_).high);
  }
  bool is_exactly(uint64_t size) const { return current_.low == size && current_.high == size; }
  // True if the kernel is known to have get_latest().
  bool is_known() const { return is_exactly(latest_) && !has_pending_extension_; }
  // Whether a request in progress may have been computed from `size`.
  bool is_possible(uint64_t size) const {
    return current_.contains(size) || (superseded_ && superseded_->contains(size));
  }
  // Like is_possible(), but false for most sizes that no reply or write has had.
  bool may_have_cached(uint64_t size) const {
    return current_.may_include(size) || (superseded_ && superseded_->may_include(size));
  }
  // Like is_possible(), but ignores the sizes that only a race between replies can have left.
  bool is_probable(uint64_t size) const {
    return size == latest_ || current_.has_bound(size) ||
           (superseded_ && superseded_->has_bound(size));
  }
  uint64_t get_change_count() const { return change_count_; }
  // True while the kernel may not have applied the latest extend_to().
  bool has_pending_extension() const { return has_pending_extension_; }
  // Like get_current_lower_bound(), without a pending extension.
  uint64_t get_applied_lower_bound() const {
    return has_pending_extension_ ? std::min(size_before_extension_, current_.low) : current_.low;
  }
  // The largest size that a local call has set since the file was smaller.
  uint64_t get_local_size() const { return local_size_; }
  void confirm_extension() { has_pending_extension_ = false; }

  // For the attributes in the reply to a request that began at `start_time`.
  void add_report(uint64_t size, Clock::time_point start_time) {
    // The kernel keeps the effect of a local change that overlaps the request.
    if (start_time < truncation_time_) return;
    latest_ = start_time < extension_time_ ? std::max(size, current_.low) : size;
    current_ = current_.merge({latest_, latest_});
    local_size_ = std::min(local_size_, latest_);
    ++change_count_;
  }

  // The kernel drops the reply to each request that began before `time`.
  void ignore_reports_before(Clock::time_point time) {
    truncation_time_ = std::max(truncation_time_, time);
  }

  // For a write or fallocate up to the offset `end`, which is 0 if it failed.
  void extend_to(uint64_t end) {
    size_before_extension_ = get_applied_lower_bound();
    has_pending_extension_ |= end > current_.low;
    latest_ = std::max(latest_, end);
    local_size_ = std::max(local_size_, end);
    current_ = {std::max(current_.low, end), std::max(current_.high, end),
                end < current_.high ? current_.size_filter : 0};
    superseded_.reset();
    extension_time_ = Clock::now();
    ++change_count_;
  }

  // For a write at the end of the file. It may be the first of several parts of an append, and the
  // next one has the offset `end`, whatever size the kernel has got since.
  void continue_append_at(uint64_t end) {
    extend_to(end);
    if (!current_.has_bound(end)) superseded_ = {end, end};
  }

  // For a size that the kernel is known to have, while a WRITE may be in progress.
  void supersede(uint64_t size) {
    if (!is_exactly(size)) superseded_ = superseded_.value_or(current_).merge(current_);
    latest_ = size;
    current_ = {size, size};
    local_size_ = std::min(local_size_, size);
    has_pending_extension_ = false;
    ++change_count_;
  }

  // For a time at which no append is in progress.
  void forget_superseded_sizes() { superseded_.reset(); }

  // For a reply whose size the kernel takes in any case.
  void truncate_to(uint64_t size, bool is_write_possible) {
    supersede(size);
    local_size_ = size;
    if (!is_write_possible) superseded_.reset();
    truncation_time_ = Clock::now();
  }

 private:
  struct Interval {
    uint64_t low = 0;
    uint64_t high = 0;
    uint64_t size_filter = 0;  // A Bloom filter of the bounds of the merged intervals.

    static uint64_t get_filter_bits(uint64_t size) {
      const uint64_t hash = size * 0x9e3779b97f4a7c15;
      return uint64_t{1} << (hash >> 58) | uint64_t{1} << (hash >> 52 & 63) |
             uint64_t{1} << (hash >> 46 & 63);
    }
    uint64_t get_full_filter() const {
      return size_filter | get_filter_bits(low) | get_filter_bits(high);
    }
    bool may_include(uint64_t size) const {
      return contains(size) && (get_filter_bits(size) & ~get_full_filter()) == 0;
    }

    bool contains(uint64_t size) const { return low <= size && size <= high; }
    bool has_bound(uint64_t size) const { return size == low || size == high; }
    Interval merge(const Interval& other) const {
      return {std::min(low, other.low), std::max(high, other.high),
              get_full_filter() | other.get_full_filter()};
    }
  };

  uint64_t latest_;
  Interval current_;
  std::optional<Interval> superseded_;
  Clock::time_point extension_time_{};
  Clock::time_point truncation_time_{};
  uint64_t change_count_ = 0;
  uint64_t size_before_extension_ = 0;
  uint64_t local_size_ = 0;
  bool has_pending_extension_ = false;
};

}  // namespace poolfs::fuse
