#include <gmock/gmock.h>

#include <cstring>

#include "mutation.h"
#include "support/test_image.h"

namespace poolfs::test {
namespace {

using testing::HasSubstr;

class ImageDamageTest : public testing::Test {
 protected:
  static ImagePlan make_plan() {
    std::vector<ImageItem> items = {{.path = "usr", .mode = S_IFDIR | 0755},
                                    {.path = "usr/lib", .mode = S_IFDIR | 0755},
                                    {.path = "usr/lib/a", .content = "text"},
                                    {.path = "usr/lib/b", .mode = S_IFLNK | 0777, .content = "a"},
                                    {.path = "empty", .mode = S_IFDIR | 0700},
                                    {.path = "link", .hard_link_to = "usr/lib/a"}};
    for (int index = 0; index < 12; ++index) {
      items.push_back({.path = fmt::format("usr/{}", index), .content = "x"});
    }
    return REQUIRE(plan_image(items, std::vector<std::string>{"usr/lib"}));
  }

  template <typename Record>
  void edit_record(uint64_t offset, uint64_t seed, const std::function<void(Record&)>& edit) {
    Record record;
    std::memcpy(&record, &image_.get_bytes()[offset], sizeof(record));
    edit(record);
    record.checksum = compute_image_record_checksum(record, seed);
    std::memcpy(&image_.get_bytes()[offset], &record, sizeof(record));
  }

  void repair_bucket_checksums(const ImageInodeRecord& directory) {
    const std::span bytes = std::span(image_.get_bytes()).subspan(directory.offset);
    for (uint64_t index = 0; index < get_image_bucket_count(directory.entry_count); ++index) {
      std::array<ImageBucket, 2> bounds;
      std::memcpy(bounds.data(), &bytes[index * sizeof(ImageBucket)], sizeof(bounds));
      if (bounds[0].offset > bounds[1].offset || bounds[1].offset > bytes.size()) continue;
      bounds[0].checksum = compute_image_checksum(
          bytes.subspan(bounds[0].offset, bounds[1].offset - bounds[0].offset), index);
      std::memcpy(&bytes[index * sizeof(ImageBucket)], bounds.data(), sizeof(ImageBucket));
    }
  }

  // Lets damage reach the checks behind the checksums.
  void repair_checksums() {
    edit_record<ImageHeader>(0, 0, [](auto&) {});
    for (uint32_t inode = 1; inode <= plan_.get_inode_count(); ++inode) {
      edit_record<ImageInodeRecord>(get_image_inode_offset(inode), inode, [](auto&) {});
      const ImageInodeRecord& record = plan_.get_inode(inode).record;
      if (S_ISDIR(record.mode)) repair_bucket_checksums(record);
    }
  }

  // Follows every reference, as a mount would. Has no cycle detection: the format excludes cycles.
  Result<void> walk_tree(const ImageReader& reader, InodeNumber number) {
    const ImageInode inode = TRY(reader.read_inode(image_, number));
    if (!S_ISDIR(inode.attributes.mode)) {
      std::vector<std::byte> content(inode.attributes.size);
      return reader.read_data(image_, inode.data_offset, content);
    }
    for (const char* name : {"usr", "lib", "a", "7", "absent"}) {
      std::ignore = reader.find_entry(image_, inode, name);
    }
    for (const DirectoryEntry& entry : TRY(reader.list_entries(image_, inode))) {
      const ImageInode child = TRY(reader.read_inode(image_, entry.inode));
      if ((child.attributes.mode & S_IFMT) != entry.type) return make_error(EIO);
      EXPECT_TRUE(TRY(reader.find_entry(image_, inode, entry.name)));
      TRY(walk_tree(reader, entry.inode));
    }
    return {};
  }

  Result<void> validate_image() { return TRY(image_.open_reader())->validate(image_); }

  const ImagePlan plan_ = make_plan();
  TestImage image_{plan_};
  const std::vector<std::byte> original_bytes_ = image_.get_bytes();
};

TEST_F(ImageDamageTest, ValidationDetectsEveryBitFlipThatAffectsAnAnswer) {
  ASSERT_OK(validate_image());
  uint64_t undetected_count = 0;
  for (uint64_t bit = 0; bit < 8 * plan_.get_header().data_offset; ++bit) {
    image_.get_bytes() = original_bytes_;
    image_.get_bytes()[bit / 8] ^= std::byte{1} << bit % 8;
    undetected_count += validate_image().has_value() ? 1 : 0;
  }
  // Never read: the checksum field in the end marker of three directories, and the index of the
  // empty directory.
  EXPECT_EQ(undetected_count, 8 * (3 * sizeof(uint32_t) + get_image_index_size(0)));
}

TEST_F(ImageDamageTest, ValidationNamesTheInconsistentInode) {
  struct Case {
    uint32_t inode;
    std::function<void(ImageInodeRecord&)> edit;
    const char* message;
  };
  const std::vector<Case> cases = {
      {1, [](auto& record) { record.mode = S_IFREG; }, "inode 1 is damaged: the root"},
      {2, [](auto& record) { record.flags = 0; }, "for inode 3 is pinned below"},
      {2, [](auto& record) { record.parent = 3; }, "inode 2 is damaged: invalid parent"},
      {3, [](auto& record) { record.parent = 1; }, "for inode 3 is not that inode's parent"},
      {3, [](auto& record) { ++record.entry_count; }, "inode 3 is damaged: wrong entry count"},
      {3, [](auto& record) { record.flags = kImageInodeSealed; }, "inode 3 is damaged: it must be"},
      {4, [](auto& record) { record.link_count = 1; }, "inode 4 is damaged: link count"},
      {4, [](auto& record) { record.flags = 0; }, "for inode 4 lacks the seal"},
      {4, [](auto& record) { record.size = UINT64_MAX; }, "inode 4 is damaged: content is out"},
      {5, [](auto& record) { record.mode = S_IFREG; }, "for inode 5 has the wrong type"},
      {5, [](auto& record) { record.size = 0; }, "inode 5 is damaged: invalid size"},
  };
  for (const Case& test_case : cases) {
    image_.get_bytes() = original_bytes_;
    edit_record(get_image_inode_offset(test_case.inode), test_case.inode, test_case.edit);
    const Result<void> result = validate_image();
    ASSERT_ERRNO(result, EIO) << test_case.message;
    EXPECT_THAT(result.error().message, HasSubstr(test_case.message));
  }
}

TEST_F(ImageDamageTest, InodeNumbersMustStayBelowTheOverlaySerialNumbers) {
  const std::function<void(ImageHeader&)> edit = [](ImageHeader& header) {
    header.inode_count = kFirstOverlaySerialNumber;
  };
  edit_record(0, 0, edit);
  EXPECT_THAT(validate_image().error().message,
              testing::HasSubstr("1073741824 inodes, but at most 1073741823 are supported"));
}

TEST_F(ImageDamageTest, FuzzedImageGivesEioOrAValidTree) {
  const SeedRange seeds = get_seed_range(20'000);
  uint64_t refusal_count = 0;
  for (uint64_t seed = seeds.begin; seed < seeds.end; ++seed) {
    std::mt19937_64 random(seed);
    image_.get_bytes() = original_bytes_;
    for (uint64_t count = 1 + random() % 3; count > 0; --count) {
      mutate_bytes(random, image_.get_bytes(), random() % plan_.get_header().data_offset);
    }
    repair_checksums();
    const Result<void> walk = image_.open_reader(seed % 2 << 20).and_then([&](const auto& reader) {
      return walk_tree(*reader, kRootInode);
    });
    const Result<void> validation = validate_image();
    ASSERT_THAT(get_errno(validation), testing::AnyOf(0, EIO)) << "seed " << seed;
    ASSERT_TRUE(walk || (walk.error().code == EIO && !validation)) << "seed " << seed;
    refusal_count += validation ? 0 : 1;
  }
  fmt::print("{} of {} images refused\n", refusal_count, seeds.end - seeds.begin);
}

}  // namespace
}  // namespace poolfs::test
