// Fetches an immutable file ahead of a sequential reader, so that the network stays busy while the
// reader makes small calls. The bytes of such a file never change (R12), so they need no validation
// when they are handed out. See journal/speed/transport-speed.md.
#pragma once

#include <atomic>
#include <condition_variable>
#include <functional>
#include <list>
#include <mutex>
#include <span>
#include <thread>

#include "common/result.h"

namespace poolfs {

// Thread-safe. Has no thread and no buffer unless its file is being read sequentially.
class ReadAhead {
 public:
  static constexpr size_t kChunkSize = size_t{1} << 20;
  static constexpr size_t kMaxChunkCount = 8;

  // The number of further chunks that the files of a host may hold.
  using Budget = std::atomic<size_t>;
  // Reads the file at an offset. It is called on several threads at once.
  using ReadFunction =
      std::function<Result<size_t>(uint64_t, std::span<std::byte>, const std::stop_token&)>;

  ReadAhead(uint64_t file_size, Budget& budget, ReadFunction read_file);
  ~ReadAhead();

  // Copies the prefix of this range that has been or is being fetched, and returns its size. The
  // caller reads the rest itself.
  Result<size_t> read_prefix(uint64_t offset, std::span<std::byte> output,
                             const std::stop_token& stop_token);

 private:
  struct Fetcher;

  void update_window(uint64_t offset, size_t size);
  bool is_available(const Fetcher& fetcher) const;
  void assign_chunks();
  bool start_thread(Fetcher& fetcher);
  void run_fetcher(Fetcher& fetcher, const std::stop_token& stop_token);
  Fetcher* find_fetcher(uint64_t offset);

  const uint64_t file_size_;
  Budget& budget_;
  const ReadFunction read_file_;

  std::mutex mutex_;
  uint64_t position_ = 0;         // The highest end of the reads in the current sequence.
  uint64_t last_start_ = 0;       // Their highest offset.
  uint64_t sequential_size_ = 0;  // The sum of their sizes.
  uint64_t next_offset_ = 0;      // Of the first chunk that has not been assigned.
  uint64_t window_end_ = 0;       // No chunk starts here or later.
  std::list<Fetcher> fetchers_;
};

}  // namespace poolfs
