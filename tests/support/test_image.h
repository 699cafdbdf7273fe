#pragma once

#include <atomic>
#include <stdexcept>

#include "image/image_reader.h"
#include "image/image_writer.h"
#include "pool/mapped/mapped_pool.h"
#include "support/anonymous_pool.h"
#include "support/result_assertions.h"

namespace poolfs::test {

// A written image in a buffer of exactly its size, so that a sanitizer sees any overrun.
class TestImage final : public PoolReader {
 public:
  static constexpr PoolOffset kOffset{12288};

  explicit TestImage(const ImagePlan& plan, size_t thread_count = 1) : bytes_(plan.get_size()) {
    const auto pool = REQUIRE(create_anonymous_pool(to_integer(kOffset) + bytes_.size()));
    REQUIRE(write_image(plan, *pool, get_region(), {.thread_count = thread_count}));
    auto read = PoolOperation::make_read(kOffset, bytes_);
    REQUIRE(pool->get_memory().execute({&read, 1}));
  }

  Result<void> read_bytes(PoolOffset offset, std::span<std::byte> output) override {
    const uint64_t begin = to_integer(offset) - to_integer(kOffset);
    if (begin > bytes_.size() || output.size() > bytes_.size() - begin) {
      throw std::out_of_range("read outside the image region");
    }
    ++read_count_;
    fetched_size_ += output.size();
    std::copy_n(bytes_.data() + begin, output.size(), output.data());
    return {};
  }

  Region get_region() const { return {kOffset, bytes_.size()}; }
  std::vector<std::byte>& get_bytes() { return bytes_; }
  uint64_t get_read_count() const { return read_count_; }
  uint64_t get_fetched_size() const { return fetched_size_; }

  Result<std::unique_ptr<ImageReader>> open_reader(size_t cache_size = 0) {
    return ImageReader::open(*this, get_region(), cache_size);
  }

  Result<ImageInode> resolve_path(const ImageReader& image, const std::filesystem::path& path) {
    ImageInode inode = TRY(image.read_inode(*this, kRootInode));
    for (const auto& name : path) {
      const auto entry = TRY(image.find_entry(*this, inode, name.native()));
      if (!entry) return make_error(ENOENT);
      inode = TRY(image.read_inode(*this, entry->inode));
    }
    return inode;
  }

  std::string read_content(const ImageReader& image, const std::filesystem::path& path) {
    const ImageInode inode = REQUIRE(resolve_path(image, path));
    std::string content(inode.attributes.size, '\0');
    REQUIRE(image.read_data(*this, inode.data_offset, as_writable_bytes(std::span(content))));
    return content;
  }

 private:
  std::vector<std::byte> bytes_;
  std::atomic<uint64_t> read_count_ = 0;
  std::atomic<uint64_t> fetched_size_ = 0;
};

}  // namespace poolfs::test
