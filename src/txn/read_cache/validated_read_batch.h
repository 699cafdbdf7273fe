// Words and immutable bytes that one batch both fetches and validates.
//
// Invariants:
// 1. The batch loads every word twice, and every first load precedes every second load. A word is
//    stable if both copies are equal, so all stable words held their values at one instant.
// 2. Bytes are read between the two loads of their guard word. By R1, they are valid if the guard
//    is stable and refers to them.
#pragma once

#include <memory_resource>
#include <vector>

#include "format/words.h"
#include "session/read_cache/metadata_cache.h"

namespace poolfs {

class ValidatedReadBatch {
 public:
  // The step whose output a dependent step uses: step `index`, or if that was skipped, one of the
  // `alternative_count` steps before it.
  struct Source {
    size_t index = 0;
    uint8_t alternative_count = 0;
  };
  struct LoadedWord {
    Word word;
    PoolOffset address{};
    bool is_stable = false;
  };

  ValidatedReadBatch(const Layout& layout, std::pmr::memory_resource& arena)
      : layout_(layout), arena_(arena) {}

  // A load whose words the caller validates itself.
  Source add_scan(const PoolOperation& load) { return add_step(load, Role::kScan); }
  Source add_words(const PoolOperation& load) { return add_step(load, Role::kWords); }
  Source add_dependent_words(Source source, Dependency dependency, PoolOffset base,
                             uint32_t word_count);
  // Restricts `dependency` to the units of `heap` in `partition`, and returns the first of them.
  PoolOffset restrict_to_units(Dependency& dependency, Heap heap, PartitionIndex partition) const;
  // Reads the record that the word of `slot` refers to, if it is in `heap` and in `partition`. With
  // `is_whole_unit`, the bytes after the record's end are read too.
  Source add_record(Source slot, Heap heap, PartitionIndex partition, bool is_whole_unit = false);
  // Reads up to `max_size` bytes that are reachable from the word of `guard`.
  void add_dependent_bytes(Source source, const Dependency& dependency, PoolOffset base,
                           size_t max_size, Source guard);

  // Replaces `batch` by the added steps, followed by the second load of each word (invariant 1).
  void build_batch(std::vector<PoolOperation>& batch);
  // Takes the results from `batch`, which build_batch() made and which has run. They replace the
  // previous results, and are copied to `metadata_cache`.
  void collect_results(std::span<const PoolOperation> batch, MetadataCache& metadata_cache);
  void clear_steps() { steps_.clear(); }
  void clear_results() {
    words_.clear();
    copies_.clear();
  }

  // What a dependent step has read, unvalidated. Empty if it was skipped.
  std::span<const std::byte> get_output(Source source) const {
    const PoolOperation& operation = steps_[source.index].operation;
    return {static_cast<const std::byte*>(operation.output), operation.get_resolved_range().size};
  }
  const LoadedWord* find_word(PoolOffset address) const;
  // Returns the bytes from `offset` on that were read while `guard` held `guard_word`.
  std::span<const std::byte> find_bytes(PoolOffset guard, const Word& guard_word,
                                        PoolOffset offset) const;

 private:
  enum class Role : uint8_t { kScan, kWords, kRecord, kBytes };

  struct Step {
    PoolOperation operation;
    Source guard{};
    Role role{};
  };
  struct Copy {
    LoadedWord guard;
    PoolOffset offset{};
    std::span<const std::byte> bytes;
  };

  Source add_step(const PoolOperation& operation, Role role);
  Source add_dependent_step(Role role, Source source, Dependency dependency, PoolOffset base,
                            size_t max_size);
  std::span<std::byte> allocate_bytes(size_t size) {
    return {static_cast<std::byte*>(arena_.allocate(size, alignof(Word))), size};
  }
  const LoadedWord* find_guard(std::span<const PoolOperation> batch, Source guard) const;

  const Layout& layout_;
  std::pmr::memory_resource& arena_;
  std::vector<Step> steps_;
  std::vector<LoadedWord> words_;
  std::vector<Copy> copies_;
};

}  // namespace poolfs
