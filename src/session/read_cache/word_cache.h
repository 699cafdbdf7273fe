// Invariants:
// 1. Only the holder of a set's mutex changes its keys and words, and `sequence` is odd meanwhile.
// 2. A reader that sees one even `sequence` before and after its loads has not overlapped a change.
//    Any other reader takes the mutex, so a change of one word never hides another.
#pragma once

#include <array>
#include <atomic>
#include <mutex>
#include <optional>
#include <vector>

#include "format/words.h"

namespace poolfs {

// A thread-safe, set-associative cache of words. An entry holds any of the four words of one line
// of the pool, and each set drops its least recently used entry first. A lookup takes no lock, and
// nor does an update that changes nothing.
class WordCache {
 public:
  // `line_count` is a power of two, and at least 4. The cache takes 80 bytes for each.
  explicit WordCache(size_t line_count) : sets_(line_count / kWayCount) {}

  std::optional<Word> find(PoolOffset address);
  void insert(PoolOffset address, const Word& word);
  void erase(PoolOffset address);

 private:
  static constexpr uint32_t kWayCount = 4;
  static constexpr uint64_t kEntrySize = 64;
  static constexpr size_t kMutexCount = 64;

  struct AtomicWord {
    std::atomic<uint64_t> value;
    std::atomic<uint64_t> tag;
  };
  struct alignas(64) Set {
    std::optional<uint32_t> find_way(PoolOffset address) const;
    std::optional<Word> load_word(PoolOffset address);
    void record_use(uint32_t way);

    std::atomic<uint64_t> sequence;
    // One byte for each way, from the most recently used in the lowest. Concurrent updates may
    // overwrite each other, but each stores a permutation.
    std::atomic<uint32_t> use_order = 0x03020100;
    // The address of each line, and in the low bits one for each of its words that is present.
    std::array<std::atomic<uint64_t>, kWayCount> keys;
    alignas(64) std::array<std::array<AtomicWord, kEntrySize / sizeof(Word)>, kWayCount> lines;
  };
  struct alignas(64) PaddedMutex {
    std::mutex mutex;
  };

  Set& get_set(PoolOffset address);
  std::mutex& get_mutex(const Set& set) {
    return mutexes_[(&set - sets_.data()) % kMutexCount].mutex;
  }
  // An empty `word` erases the present one.
  void store_word(PoolOffset address, const std::optional<Word>& word);

  std::vector<Set> sets_;
  std::array<PaddedMutex, kMutexCount> mutexes_;
};

}  // namespace poolfs
