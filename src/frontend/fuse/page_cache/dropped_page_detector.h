#pragma once

#include <list>

#include "frontend/fuse/loopback/loopback_client.h"
#include "frontend/fuse/page_cache/file_node.h"
#include "frontend/fuse/protocol/request.h"

namespace poolfs::fuse {

// Detects a direct read that has filled a page after the kernel dropped it. Thread-safe.
//
// Pinning a page makes it dirty, so a WRITE precedes its removal. This keeps a reference to a
// sample of written pages, preferably unchanged ones. A store is followed by another WRITE before
// the page is dropped, unless the file shrinks. So a dropped page that differs from its latest
// WRITE has lost data. Other losses stay undetected.
class DroppedPageDetector {
 public:
  explicit DroppedPageDetector(LoopbackClient& client) : client_(client) {}

  // These two must precede the reply to a WRITE. `content` is that of a page in it.
  void record_write(const FileNode& file, ByteRange range);
  void add_sample(FileNode& file, uint64_t offset, std::span<const std::byte> content,
                  const std::stop_token& stop_token);
  // For a READ, which shows that the earlier pages of `range` have been dropped.
  void record_read(const FileNode& file, ByteRange range);
  bool has_samples() const { return sample_count_ > 0; }
  // Returns true once for each loss. The caller must not hold `mapping_mutex`.
  bool detect_loss(FileNode& file, const PrepareWait& prepare_wait);
  // A sample keeps its page from being evicted. Null stands for all files.
  void remove_samples(const FileNode* file);

 private:
  struct Sample {
    uint64_t key = 0;
    uint64_t node_id = 0;
    uint64_t offset = 0;
    uint64_t shrink_count = 0;
    std::vector<std::byte> content;
    bool is_dropped = false;

    bool is_in_range(const FileNode& file, ByteRange range) const {
      return node_id == file.node_id && offset >= range.offset && offset < range.get_end();
    }
  };

  // Returns true if there was any.
  bool remove_selected_samples(const std::function<bool(const Sample&)>& is_selected);

  LoopbackClient& client_;
  std::atomic<uint64_t> last_key_ = 0;
  std::atomic<size_t> sample_count_ = 0;
  std::mutex mutex_;
  std::list<Sample> samples_;  // The oldest is the first.
};

}  // namespace poolfs::fuse
