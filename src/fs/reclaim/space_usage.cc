#include "fs/reclaim/space_usage.h"

#include <bit>

#include "alloc/allocator.h"

namespace poolfs {
namespace {

// The standard error is about 0.5% of the table.
constexpr uint64_t kSampledBucketCount = 256;

SpaceUsage make_space_usage(const PerHeap<Usage>& heaps, const Usage& slots) {
  return {heaps[Heap::kData], heaps[Heap::kRecord], heaps[Heap::kLine], heaps[Heap::kPage], slots};
}

}  // namespace

Result<TableSample> sample_table(ReconnectingConnection& connection, PartitionIndex partition) {
  const uint64_t bucket_count = connection.get_layout().get_partition_bucket_count();
  const uint64_t sampled_count = std::min(bucket_count, kSampledBucketCount);
  std::vector<Word> words(sampled_count * kWordsPerBucket);
  TRY(load_words(connection,
                 connection.get_layout().get_bucket(to_integer(partition) * bucket_count), words));
  TableSample sample;
  uint64_t used_count = 0;
  for (size_t index = 0; index < words.size(); ++index) {
    if (index % kWordsPerBucket != 0) {
      used_count += words[index].value != 0 ? 1 : 0;
      continue;
    }
    auto& histogram = sample.probe_length_histogram;
    const size_t overflow_count = std::popcount(words[index].value);
    histogram.resize(std::max(histogram.size(), overflow_count + 1));
    ++histogram[overflow_count];
  }
  sample.slots = {bucket_count * kSlotsPerBucket, used_count * bucket_count / sampled_count};
  return sample;
}

Result<SpaceUsage> load_space_usage(ReconnectingConnection& connection) {
  const PerHeap<Usage> heaps = TRY(load_heap_usage(connection));
  // Partition 0 represents the tables of all.
  const uint32_t count = connection.get_layout().get_partition_count();
  const Usage slots = TRY(sample_table(connection)).slots;
  return make_space_usage(heaps, {slots.capacity * count, slots.used * count});
}

Result<std::vector<SpaceUsage>> load_partition_spaces(ReconnectingConnection& connection) {
  std::vector<SpaceUsage> spaces;
  for (const PerHeap<Usage>& heaps :
       TRY(load_partition_usage(connection, connection.get_layout().get_partitions()))) {
    const auto partition = static_cast<PartitionIndex>(spaces.size());
    spaces.push_back(make_space_usage(heaps, TRY(sample_table(connection, partition)).slots));
  }
  return spaces;
}

}  // namespace poolfs
