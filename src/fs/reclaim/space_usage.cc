#include "fs/reclaim/space_usage.h"

#include <bit>

#include "alloc/allocator.h"

namespace poolfs {
namespace {

// The standard error is about 0.5% of the table.
constexpr uint64_t kSampledBucketCount = 256;

}  // namespace

Result<TableSample> sample_table(ReconnectingConnection& connection) {
  const uint64_t bucket_count = connection.get_layout().get_geometry().bucket_count;
  const uint64_t sampled_count = std::min(bucket_count, kSampledBucketCount);
  std::vector<Word> words(sampled_count * kWordsPerBucket);
  TRY(load_words(connection, connection.get_layout().get_bucket(0), words));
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
  return SpaceUsage{heaps[Heap::kData], heaps[Heap::kRecord], heaps[Heap::kLine],
                    heaps[Heap::kPage], TRY(sample_table(connection)).slots};
}

}  // namespace poolfs
