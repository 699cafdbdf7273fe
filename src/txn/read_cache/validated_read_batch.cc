#include "txn/read_cache/validated_read_batch.h"

#include <algorithm>

namespace poolfs {
namespace {

using Kind = PoolOperation::Kind;

Region get_accessed_range(const PoolOperation& operation) {
  return operation.is_dependent() ? operation.get_resolved_range()
                                  : Region{operation.offset, operation.length};
}

}  // namespace

ValidatedReadBatch::Source ValidatedReadBatch::add_step(const PoolOperation& operation, Role role) {
  steps_.push_back({.operation = operation, .role = role});
  return {steps_.size() - 1};
}

ValidatedReadBatch::Source ValidatedReadBatch::add_dependent_step(Role role, Source source,
                                                                  Dependency dependency,
                                                                  PoolOffset base,
                                                                  size_t max_size) {
  dependency.source_distance = steps_.size() - source.index;
  dependency.alternative_count = source.alternative_count;
  const auto* stored = new (allocate_bytes(sizeof(Dependency)).data()) Dependency(dependency);
  const Kind kind = role == Role::kWords ? Kind::kDependentLoad : Kind::kDependentRead;
  return add_step(PoolOperation::make_dependent(kind, base, allocate_bytes(max_size), *stored),
                  role);
}

ValidatedReadBatch::Source ValidatedReadBatch::add_dependent_words(Source source,
                                                                   Dependency dependency,
                                                                   PoolOffset base,
                                                                   uint32_t word_count) {
  dependency.min_length = word_count * kWordSize;
  return add_dependent_step(Role::kWords, source, dependency, base, dependency.min_length);
}

PoolOffset ValidatedReadBatch::restrict_to_units(Dependency& dependency, Heap heap,
                                                 PartitionIndex partition) const {
  dependency.first_index = layout_.get_first_unit(heap, partition);
  dependency.index_count = layout_.get_partition_unit_count(heap);
  return layout_.get_unit(heap, dependency.first_index);
}

ValidatedReadBatch::Source ValidatedReadBatch::add_record(Source slot, Heap heap,
                                                          PartitionIndex partition,
                                                          bool is_whole_unit) {
  const auto unit_size = static_cast<uint16_t>(kUnitSizes[heap]);
  constexpr uint16_t kGranularity = RecordReference::kSizeGranularity;
  // The fields are those of a RecordReference.
  Dependency reference{.expected_value = heap == Heap::kData ? 1U : 0U,
                       .index_scale = unit_size,
                       .count_scale = kGranularity,
                       .min_length = is_whole_unit ? unit_size : kGranularity,
                       .condition = {31, 1},
                       .index = {0, 31},
                       .count = {32, 8}};
  const PoolOffset base = restrict_to_units(reference, heap, partition);
  const Source record = add_dependent_step(Role::kRecord, slot, reference, base, unit_size);
  steps_.back().guard = slot;
  return record;
}

void ValidatedReadBatch::add_dependent_bytes(Source source, const Dependency& dependency,
                                             PoolOffset base, size_t max_size, Source guard) {
  add_dependent_step(Role::kBytes, source, dependency, base, max_size);
  steps_.back().guard = guard;
}

void ValidatedReadBatch::build_batch(std::vector<PoolOperation>& batch) {
  batch.clear();
  for (const Step& step : steps_) batch.push_back(step.operation);
  for (const Step& step : steps_) {
    if (step.role != Role::kWords) continue;
    batch.push_back(step.operation);
    PoolOperation& repetition = batch.back();
    repetition.output = allocate_bytes(repetition.length).data();
    if (!repetition.is_dependent()) continue;
    auto* dependency = new (allocate_bytes(sizeof(Dependency)).data())
        Dependency(*static_cast<const Dependency*>(repetition.input));
    dependency->source_distance += batch.size() - 1 - (&step - steps_.data());
    repetition.input = dependency;
  }
}

void ValidatedReadBatch::collect_results(std::span<const PoolOperation> batch,
                                         MetadataCache& metadata_cache) {
  clear_results();
  auto repetition = batch.begin() + std::ssize(steps_);
  for (size_t index = 0; index < steps_.size(); ++index) {
    if (steps_[index].role != Role::kWords) continue;
    const PoolOperation& second_load = *repetition++;
    const Region range = get_accessed_range(batch[index]);
    const Region second_range = get_accessed_range(second_load);
    if (range.offset != second_range.offset || range.size != second_range.size) continue;
    for (size_t word_index = 0; word_index < range.size / kWordSize; ++word_index) {
      const Word& word = static_cast<const Word*>(second_load.output)[word_index];
      const PoolOffset address = get_word_address(range.offset, word_index);
      const bool is_stable = word == static_cast<const Word*>(batch[index].output)[word_index];
      // Two steps have loaded this address, each twice. It is stable only if all four copies are
      // equal.
      if (const auto earlier = std::ranges::find(words_, address, &LoadedWord::address);
          earlier != words_.end()) {
        *earlier = {word, address, is_stable && earlier->is_stable && earlier->word == word};
      } else {
        words_.push_back({word, address, is_stable});
      }
      metadata_cache.update_word(address, word);
    }
  }

  for (size_t index = 0; index < steps_.size(); ++index) {
    Step& step = steps_[index];
    step.operation = batch[index];
    const Region range = get_accessed_range(batch[index]);
    if (step.role < Role::kRecord || range.size == 0) continue;
    const LoadedWord* guard = find_guard(batch, step.guard);
    if (guard == nullptr) continue;
    const std::span bytes(static_cast<const std::byte*>(batch[index].output), range.size);
    if (step.role == Role::kBytes) {
      copies_.push_back({*guard, range.offset, bytes});
    } else {
      const auto record =
          bytes.first(std::min<size_t>(RecordReference(guard->word.value).get_size(), range.size));
      metadata_cache.copies.insert(range.offset,
                                   {guard->address, guard->word, {record.begin(), record.end()}});
    }
  }
}

const ValidatedReadBatch::LoadedWord* ValidatedReadBatch::find_guard(
    std::span<const PoolOperation> batch, Source guard) const {
  for (size_t distance = 0; distance <= guard.alternative_count; ++distance) {
    const Region range = get_accessed_range(batch[guard.index - distance]);
    if (range.size == 0) continue;
    const LoadedWord* word = find_word(range.offset);
    const bool is_valid =
        word != nullptr && word->is_stable && is_clean(word->word) && word->word.value != 0;
    return is_valid ? word : nullptr;
  }
  return nullptr;
}

const ValidatedReadBatch::LoadedWord* ValidatedReadBatch::find_word(PoolOffset address) const {
  const auto word = std::ranges::find(words_, address, &LoadedWord::address);
  return word == words_.end() ? nullptr : &*word;
}

std::span<const std::byte> ValidatedReadBatch::find_bytes(PoolOffset guard, const Word& guard_word,
                                                          PoolOffset offset) const {
  for (const Copy& copy : copies_) {
    if (copy.guard.address == guard && copy.guard.word == guard_word && copy.offset <= offset &&
        offset < copy.offset + copy.bytes.size()) {
      return copy.bytes.subspan(to_integer(offset) - to_integer(copy.offset));
    }
  }
  return {};
}

}  // namespace poolfs
