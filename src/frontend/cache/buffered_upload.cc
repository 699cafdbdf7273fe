#include "frontend/cache/buffered_upload.h"

#include <cstring>
#include <random>

#include "common/thread/interruptible_sleep.h"
#include "frontend/cache/bazel_path.h"

namespace poolfs {
namespace {

constexpr size_t kMaxWritesPerUpload = 4;
// A pipelined write holds a worker while it waits, which its predecessor may need. With more writes
// in the process, the link is busy anyway, and larger batches would delay other hosts.
constexpr size_t kMaxPipelinedWriteCount = 4;
constexpr std::chrono::milliseconds kPredecessorTimeout{200};

// Before it repeats a commit, a spooled upload waits for a random time up to a bound that doubles.
constexpr std::chrono::milliseconds kFirstCommitDelay{100};
constexpr std::chrono::milliseconds kLastCommitDelay{3200};

std::atomic<size_t> process_write_count = 0;
// Spooled uploads are stored one at a time, since together they may exceed the pool.
std::mutex spooled_commit_mutex;

}  // namespace

BufferedUpload::BufferedUpload(CacheRequest request, std::optional<uint64_t> size,
                               std::string signature)
    : request_(std::move(request)),
      upload_(request_.store.begin_upload(request_.caller, request_.path,
                                          {size, request_.condition, std::move(signature)})),
      declared_size_(size) {
  if (find_bazel_cache(request_.path, kBlobDirectory)) verifier_.emplace(request_.path.get_name());
}

BufferedUpload::~BufferedUpload() {
  for (const Write& write : writes_) write.result.wait();
  if (!upload_->has_open_file()) return;
  const AdmissionQueue::Slot slot = request_.queue.acquire_slot();
  upload_.reset();
}

Result<void> BufferedUpload::check_condition() {
  if (request_.condition.allows_existing && request_.condition.allows_missing) return {};
  const AdmissionQueue::Slot slot = request_.queue.acquire_slot();
  return upload_->check_condition();
}

Result<void> BufferedUpload::check_space(uint64_t size) {
  if (!upload_->needs_space_check(size)) return {};
  TRY(finish_writes());
  const AdmissionQueue::Slot slot = request_.queue.acquire_slot();
  return upload_->check_space(size);
}

std::span<std::byte> BufferedUpload::get_append_buffer() {
  if (buffer_.get_bytes().empty()) {
    const uint64_t size =
        declared_size_ > received_size_ ? *declared_size_ - received_size_ : UINT64_MAX;
    buffer_ = BufferBudget::get_upload_budget().allocate_buffer(
        std::min<uint64_t>(size, kMaxWholeFileSize));
  }
  return buffer_.get_bytes().subspan(buffered_size_);
}

Result<void> BufferedUpload::append_data(std::span<const std::byte> data) {
  TRY(check_space(received_size_ + data.size()));
  while (!data.empty()) {
    if (get_append_buffer().empty()) {
      const std::span<const std::byte> full_part = get_buffered_data();
      TRY(start_write());
      if (verifier_) verifier_->add_data(full_part);
    }
    const std::span<std::byte> space = get_append_buffer();
    const auto part = data.first(std::min(data.size(), space.size()));
    if (part.data() != space.data()) std::memcpy(space.data(), part.data(), part.size());
    buffered_size_ += part.size();
    received_size_ += part.size();
    data = data.subspan(part.size());
  }
  return {};
}

Result<void> BufferedUpload::finish_writes(size_t remaining_count) {
  for (; writes_.size() > remaining_count; writes_.pop_front())
    TRY(Result<void>(writes_.front().result.get()));
  return {};
}

Result<void> BufferedUpload::write_part(uint64_t offset, std::span<const std::byte> data,
                                        const WriteResult& predecessor, bool is_pipelined) {
  const auto wait_for_predecessor = [&] {
    return !predecessor.valid() ||
           (predecessor.wait_for(kPredecessorTimeout) == std::future_status::ready &&
            predecessor.get());
  };
  Result<bool> is_written = false;
  if (const auto slot = is_pipelined ? request_.queue.try_acquire_slot() : nullptr)
    is_written = upload_->try_write_pipelined_part(offset, data, wait_for_predecessor);
  if (predecessor.valid()) TRY(Result<void>(predecessor.get()));
  if (TRY(std::move(is_written))) return {};
  const AdmissionQueue::Slot slot = request_.queue.acquire_slot();
  return upload_->write_part(data);
}

Result<void> BufferedUpload::start_write() {
  TRY(finish_writes(kMaxWritesPerUpload - 1));
  // Several threads can pass the limit together, which kPredecessorTimeout makes harmless.
  const auto can_pipeline = [this] {
    return request_.store.is_remote() && process_write_count < kMaxPipelinedWriteCount;
  };
  if (!can_pipeline()) TRY(finish_writes());
  const std::span<const std::byte> data = get_buffered_data();
  const uint64_t offset = received_size_ - data.size();
  if (offset == 0) {
    const AdmissionQueue::Slot slot = request_.queue.acquire_slot();
    TRY(upload_->open_file());
  }
  const bool is_pipelined = can_pipeline();
  ++process_write_count;
  std::shared_ptr<void> count_scope(nullptr, [](void*) { --process_write_count; });
  // The task moves its captures out, since its result keeps it.
  auto task = [this, offset, data, is_pipelined, count_scope = std::move(count_scope),
               predecessor = writes_.empty() ? WriteResult() : writes_.back().result]() mutable {
    const auto scope = std::move(count_scope);
    return write_part(offset, data, std::exchange(predecessor, {}), is_pipelined);
  };
  // If no thread can be started, the default policy defers the write to its first get(). It takes
  // `task` a second time for that, so `task` must not be moved.
  WriteResult result = std::async(task);
  writes_.push_back({std::exchange(buffer_, {}), std::move(result)});
  buffered_size_ = 0;
  return {};
}

Result<void> BufferedUpload::commit_object() {
  if (auto match = verifier_ ? verifier_->check_digest(get_buffered_data()) : Result<void>();
      !match) {
    const AdmissionQueue::Slot slot = request_.queue.acquire_slot();
    if (!TRY(find_action_cache(request_))) return match;
  }
  if (!writes_.empty() && buffered_size_ > 0 && request_.store.is_remote()) TRY(start_write());
  TRY(finish_writes());
  const auto try_commit = [this] {
    const AdmissionQueue::Slot slot = request_.queue.acquire_slot();
    return upload_->commit_object(get_buffered_data());
  };
  if (!upload_->is_spooled()) return try_commit();
  const std::scoped_lock lock(spooled_commit_mutex);
  for (auto max_delay = kFirstCommitDelay;; max_delay *= 2) {
    Result<void> result = try_commit();
    if (result || result.error().code != EFBIG || max_delay > kLastCommitDelay) return result;
    const std::chrono::milliseconds delay{std::random_device{}() % max_delay.count()};
    if (!sleep_unless_stopped(delay, request_.caller.stop_token)) return make_error(EINTR);
  }
}

}  // namespace poolfs
