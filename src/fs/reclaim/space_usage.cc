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

Result<TableSample> sample_table(ReconnectingConnection& connection, PartitionSet partitions) {
  const Layout& layout = connection.get_layout();
  const uint64_t bucket_count = layout.get_partition_bucket_count();
  const uint64_t sampled_count = std::min(bucket_count, kSampledBucketCount / partitions.size());
  const size_t word_count = sampled_count * kWordsPerBucket;
  std::vector<Word> words(word_count * partitions.size());
  std::vector<PoolOperation> loads;
  for (const PartitionIndex partition : partitions) {
    loads.push_back(
        PoolOperation::make_load(layout.get_bucket(to_integer(partition) * bucket_count),
                                 std::span(words).subspan(loads.size() * word_count, word_count)));
  }
  TRY(load_batch(connection, loads));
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
  sample.slots = {partitions.size() * bucket_count * kSlotsPerBucket,
                  used_count * bucket_count / sampled_count};
  return sample;
}

Result<SpaceUsage> load_space_usage(ReconnectingConnection& connection) {
  const PerHeap<Usage> heaps = TRY(load_heap_usage(connection));
  return make_space_usage(
      heaps, TRY(sample_table(connection, connection.get_layout().get_partitions())).slots);
}

Result<std::vector<SpaceUsage>> load_partition_spaces(ReconnectingConnection& connection) {
  std::vector<SpaceUsage> spaces;
  for (const PerHeap<Usage>& heaps :
       TRY(load_partition_usage(connection, connection.get_layout().get_partitions()))) {
    const auto partition = PartitionSet::make(static_cast<PartitionIndex>(spaces.size()));
    spaces.push_back(make_space_usage(heaps, TRY(sample_table(connection, partition)).slots));
  }
  return spaces;
}

}  // namespace poolfs
