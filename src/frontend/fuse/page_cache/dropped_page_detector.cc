#include "frontend/fuse/page_cache/dropped_page_detector.h"

namespace poolfs::fuse {
namespace {

// Each takes a pipe.
constexpr size_t kMaxSampleCount = 64;

// The kernel itself zeroes the bytes of a hole, and those beyond the end of the file.
bool has_new_data(std::span<const std::byte> original, std::span<const std::byte> current) {
  return original.size() == current.size() &&
         !std::ranges::equal(original, current, [](std::byte old_value, std::byte new_value) {
           return new_value == old_value || new_value == std::byte{};
         });
}

}  // namespace

void DroppedPageDetector::record_write(const FileNode& file, ByteRange range) {
  remove_selected_samples(
      [&](const Sample& sample) { return !sample.is_dropped && sample.is_in_range(file, range); });
}

void DroppedPageDetector::add_sample(FileNode& file, uint64_t offset,
                                     std::span<const std::byte> content,
                                     const std::stop_token& stop_token) {
  Sample sample{
      ++last_key_, file.node_id, offset, file.shrink_count, {content.begin(), content.end()}};
  if (!client_.reference_page(sample.key, file.node_id, offset, content.size(), stop_token)) {
    return client_.release_page(sample.key);
  }
  const std::scoped_lock lock(mutex_);
  samples_.push_back(std::move(sample));
  if (samples_.size() > kMaxSampleCount) {
    client_.release_page(samples_.front().key);
    samples_.pop_front();
  }
  sample_count_ = samples_.size();
}

void DroppedPageDetector::record_read(const FileNode& file, ByteRange range) {
  if (sample_count_ == 0) return;
  const std::scoped_lock lock(mutex_);
  for (Sample& sample : samples_) sample.is_dropped |= sample.is_in_range(file, range);
}

bool DroppedPageDetector::detect_loss(FileNode& file, const PrepareWait& prepare_wait) {
  if (sample_count_ == 0) return false;
  std::vector<Sample> samples;
  std::unique_lock lock(mutex_);
  std::ranges::copy_if(samples_, std::back_inserter(samples),
                       [&](const Sample& sample) { return sample.node_id == file.node_id; });
  lock.unlock();
  bool has_loss = false;
  for (const Sample& sample : samples) {
    const auto content = client_.read_referenced_page(sample.key, prepare_wait());
    if (!content || !has_new_data(sample.content, *content)) continue;
    // This causes a READ unless the kernel has a page there.
    if (!sample.is_dropped) {
      std::ignore = client_.read_cached_pages(file.node_id, sample.offset, 1, prepare_wait());
    }
    has_loss |= remove_selected_samples([&](const Sample& current) {
      return current.key == sample.key && current.is_dropped &&
             current.shrink_count == file.shrink_count;
    });
  }
  return has_loss;
}

void DroppedPageDetector::remove_samples(const FileNode* file) {
  remove_selected_samples(
      [&](const Sample& sample) { return file == nullptr || sample.node_id == file->node_id; });
}

bool DroppedPageDetector::remove_selected_samples(
    const std::function<bool(const Sample&)>& is_selected) {
  if (sample_count_ == 0) return false;
  const std::scoped_lock lock(mutex_);
  const size_t removed_count = samples_.remove_if([&](const Sample& sample) {
    if (!is_selected(sample)) return false;
    client_.release_page(sample.key);
    return true;
  });
  sample_count_ = samples_.size();
  return removed_count > 0;
}

}  // namespace poolfs::fuse
