#include "tools/bench/patterns/object_content.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <vector>

namespace poolfs::bench {
namespace {

std::vector<std::byte> make_object(size_t size, uint64_t version = 1) {
  std::vector<std::byte> content(size);
  fill_object(content, "name", {7, 3}, version);
  return content;
}

TEST(ObjectContentTest, IdentifiesTheWriterAtEverySize) {
  for (size_t size = kMinObjectSize; size < 300; ++size) {
    const Result<Writer> writer = verify_object(make_object(size), "name");
    ASSERT_TRUE(writer) << size;
    EXPECT_EQ(writer->run_id, 7);
    EXPECT_EQ(writer->client_index, 3);
  }
}

TEST(ObjectContentTest, DetectsEveryFlippedBit) {
  for (const size_t size : {kMinObjectSize, size_t{333}}) {
    std::vector<std::byte> content = make_object(size);
    for (size_t bit = 0; bit < size * 8; ++bit) {
      content[bit / 8] ^= std::byte{1} << (bit % 8);
      EXPECT_FALSE(verify_object(content, "name")) << "bit " << bit << " of " << size << " bytes";
      content[bit / 8] ^= std::byte{1} << (bit % 8);
    }
  }
}

TEST(ObjectContentTest, DetectsTruncationAndExtension) {
  for (const size_t size : {0, 10, 4095, 4097}) {
    std::vector<std::byte> content = make_object(4096);
    content.resize(size);
    EXPECT_FALSE(verify_object(content, "name")) << size;
  }
}

TEST(ObjectContentTest, DetectsAnotherName) {
  EXPECT_FALSE(verify_object(make_object(4096), "other"));
}

TEST(ObjectContentTest, DetectsABlockOfAnotherVersion) {
  std::vector<std::byte> content = make_object(8192, 1);
  std::copy_n(make_object(8192, 2).begin(), 4096, content.begin());
  EXPECT_FALSE(verify_object(content, "name"));
}

TEST(ObjectContentTest, DetectsExchangedBlocks) {
  std::vector<std::byte> content = make_object(12288);
  std::swap_ranges(content.begin() + 4096, content.begin() + 8192, content.begin() + 8192);
  EXPECT_FALSE(verify_object(content, "name"));
}

TEST(ObjectContentTest, DetectsZeros) {
  EXPECT_FALSE(verify_object(std::vector<std::byte>(4096), "name"));
}

}  // namespace
}  // namespace poolfs::bench
