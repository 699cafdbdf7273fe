#include "fs/state/read_ahead.h"

#include <pthread.h>
#include <unistd.h>

#include <algorithm>
#include <optional>

#include "pool/protocol/wire_format.h"
#include "poolfs/abort_scope.h"

namespace poolfs {
namespace {

// A program that reads only a header causes no read-ahead.
constexpr uint64_t kMinSequentialSize = uint64_t{64} << 10;
// The window is this multiple of the bytes read sequentially, which bounds the bytes that are
// fetched but never read.
constexpr uint64_t kWindowFactor = 16;
// The kernel's read-ahead requests are served concurrently, and so arrive slightly out of order.
constexpr uint64_t kMaxReorderDistance = uint64_t{256} << 10;
constexpr std::chrono::seconds kIdleTimeout{2};

// A new thread inherits the affinity of its creator, which over io_uring is the reader's CPU.
void apply_process_affinity(std::jthread& thread) {
  cpu_set_t cpus;
  if (sched_getaffinity(getpid(), sizeof(cpus), &cpus) != 0) return;
  pthread_setaffinity_np(thread.native_handle(), sizeof(cpus), &cpus);
}

}  // namespace

// A thread and its buffer, which holds one chunk at a time.
struct ReadAhead::Fetcher {
  bool is_fetching() const { return size > 0 && !result; }

  uint64_t offset = 0;
  size_t size = 0;  // 0 without a chunk.
  size_t copied_size = 0;
  std::optional<Result<size_t>> result;
  ByteBuffer buffer;  // While is_fetching(), only `thread` uses it.
  bool is_running = false;
  std::condition_variable_any state_changed;
  std::jthread thread;
};

ReadAhead::ReadAhead(uint64_t file_size, Budget& budget, ReadFunction read_file)
    : file_size_(file_size), budget_(budget), read_file_(std::move(read_file)) {}

ReadAhead::~ReadAhead() {
  for (Fetcher& fetcher : fetchers_) fetcher.thread.request_stop();
}

Result<size_t> ReadAhead::read_prefix(uint64_t offset, std::span<std::byte> output,
                                      const std::stop_token& stop_token) {
  if (offset >= file_size_) return 0;
  std::unique_lock lock(mutex_);
  update_window(offset, output.size());
  assign_chunks();
  size_t total_size = 0;
  while (total_size < output.size()) {
    Fetcher* fetcher = find_fetcher(offset + total_size);
    if (fetcher == nullptr) break;
    if (fetcher->is_fetching()) {
      std::stop_source stop_source;
      const auto request_stop = [&] { stop_source.request_stop(); };
      const std::stop_callback on_stop(stop_token, request_stop);
      const std::stop_callback on_abort(AbortScope::get_current_token(), request_stop);
      if (!fetcher->state_changed.wait(lock, stop_source.get_token(),
                                       [&] { return !fetcher->is_fetching(); })) {
        return make_error(EINTR);
      }
      // Only a reader that has waited gets the error. A later one tries again by itself.
      TRY(*fetcher->result);
      continue;  // The fetcher may have another chunk by now.
    }
    const auto bytes = std::span(fetcher->buffer)
                           .first(fetcher->size)
                           .subspan(offset + total_size - fetcher->offset);
    const size_t size = std::min(bytes.size(), output.size() - total_size);
    std::ranges::copy(bytes.first(size), &output[total_size]);
    fetcher->copied_size += size;
    total_size += size;
  }
  return total_size;
}

ReadAhead::Fetcher* ReadAhead::find_fetcher(uint64_t offset) {
  for (Fetcher& fetcher : fetchers_) {
    if (offset >= fetcher.offset && offset - fetcher.offset < fetcher.size) return &fetcher;
  }
  return nullptr;
}

void ReadAhead::update_window(uint64_t offset, size_t size) {
  if (offset > position_ + kMaxReorderDistance || offset + kMaxReorderDistance < position_) {
    position_ = last_start_ = next_offset_ = offset;
    sequential_size_ = 0;
  }
  position_ = std::max(position_, offset + size);
  last_start_ = std::max(last_start_, offset);
  sequential_size_ += size;
  next_offset_ = std::max(next_offset_, position_);
  // A single read is no sequence, whatever its size, unless it is at the start of the file.
  const bool is_sequence =
      sequential_size_ >= kMinSequentialSize && (sequential_size_ > size || offset == 0);
  window_end_ =
      is_sequence ? std::min(file_size_, position_ + kWindowFactor * sequential_size_) : 0;
}

// True if the reader has copied the fetcher's chunk, or has moved away from it.
bool ReadAhead::is_available(const Fetcher& fetcher) const {
  return !fetcher.is_fetching() &&
         (fetcher.copied_size >= fetcher.size || fetcher.offset >= next_offset_ ||
          fetcher.offset + fetcher.size + kMaxReorderDistance < last_start_);
}

// Without a free buffer or thread, the reader fetches for itself.
void ReadAhead::assign_chunks() {
  while (next_offset_ < window_end_) {
    auto fetcher = std::ranges::find_if(fetchers_, std::bind_front(&ReadAhead::is_available, this));
    if (fetcher == fetchers_.end()) {
      if (fetchers_.size() == kMaxChunkCount) return;
      fetcher = fetchers_.emplace(fetcher);
    }
    if (!fetcher->is_running && !start_thread(*fetcher)) return;
    fetcher->offset = next_offset_;
    fetcher->size = std::min<uint64_t>(kChunkSize, file_size_ - next_offset_);
    fetcher->copied_size = 0;
    fetcher->result.reset();
    fetcher->state_changed.notify_all();
    next_offset_ += fetcher->size;
  }
}

bool ReadAhead::start_thread(Fetcher& fetcher) {
  size_t available_count = budget_;
  do {
    if (available_count == 0) return false;
  } while (!budget_.compare_exchange_weak(available_count, available_count - 1));
  try {
    fetcher.thread =
        std::jthread(std::bind_front(&ReadAhead::run_fetcher, this, std::ref(fetcher)));
  } catch (const std::system_error&) {
    ++budget_;
    return false;
  }
  apply_process_affinity(fetcher.thread);
  fetcher.is_running = true;
  return true;
}

void ReadAhead::run_fetcher(Fetcher& fetcher, const std::stop_token& stop_token) {
  pthread_setname_np(pthread_self(), "read-ahead");
  resize_buffer(fetcher.buffer, kChunkSize);
  std::unique_lock lock(mutex_);
  while (!stop_token.stop_requested()) {
    const uint64_t previous_position = position_;
    if (!fetcher.state_changed.wait_for(lock, stop_token, kIdleTimeout,
                                        [&] { return fetcher.is_fetching(); })) {
      // A slow reader keeps its chunks, since it would otherwise fetch each byte twice.
      if (position_ != previous_position && !is_available(fetcher)) continue;
      break;
    }
    lock.unlock();
    Result<size_t> result =
        read_file_(fetcher.offset, std::span(fetcher.buffer).first(fetcher.size), stop_token);
    lock.lock();
    fetcher.size = result.value_or(0);
    fetcher.result = std::move(result);
    fetcher.state_changed.notify_all();
  }
  fetcher.size = 0;
  fetcher.is_running = false;
  release_buffer(fetcher.buffer);
  ++budget_;
}

}  // namespace poolfs
