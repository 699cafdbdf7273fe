// Images that one host adds and removes, as another host sees them.
#include <set>

#include "fs/images/holder_identity.h"
#include "fs/images/image_holders.h"
#include "fs/runtime/volume.h"
#include "fs/transfer_support.h"
#include "support/commands.h"
#include "support/image_source.h"
#include "support/library_fixture.h"

namespace poolfs::test {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

constexpr size_t kMebibyte = size_t{1} << 20;

class ImageAttachmentTest : public LibraryTest {
 protected:
  void SetUp() override {
    create_pool();
    directory_ = REQUIRE(first_.make_directory("images")).inode;
    REQUIRE(first_.pin_directory("images"));
  }

  Result<InodeNumber> add_files(std::string_view name,
                                std::map<std::string, std::string> contents) {
    return add_image(*first_, {}, directory_, name, make_image_source(std::move(contents)));
  }
  Result<void> remove_named_image(std::string_view name) {
    return remove_image(*first_, {}, directory_, name);
  }
  std::vector<uint64_t> list_indices() {
    std::vector<uint64_t> indices;
    for (const ImageRecord& image : REQUIRE(list_images(*second_, {})))
      indices.push_back(image.index);
    return indices;
  }
  uint64_t count_used_blocks() {
    const HeapAccount blocks = reclaim_and_check().data_blocks;
    return blocks.live + blocks.orphaned;
  }

  InodeNumber directory_{};
};

TEST_P(ImageAttachmentTest, OtherHostReadsACopyOfADirectory) {
  const TemporaryDirectory source;
  const std::string content = generate_content(1, 3 * kMebibyte + 5);
  create_directories(source.get_path() / "bin/empty");
  write_file(source.get_path() / "bin/gcc", content);
  create_symlink("bin/gcc", source.get_path() / "cc");
  create_hard_link(source.get_path() / "bin/gcc", source.get_path() / "link");
  const InodeNumber root = REQUIRE(add_image(*first_, {}, directory_, "gcc", [&](const auto& sink) {
    return stream_directory_image(source.get_path(), sink);
  }));

  EXPECT_EQ(REQUIRE(second_.find_inode("images/gcc")), root);
  EXPECT_THAT(REQUIRE(second_.list_names("images/gcc")), ElementsAre("bin", "cc", "link"));
  EXPECT_THAT(REQUIRE(second_.list_names("images/gcc/bin/empty")), IsEmpty());
  EXPECT_TRUE(REQUIRE(second_.read_file("images/gcc/bin/gcc")) == content);
  EXPECT_EQ(REQUIRE(second_.read_symlink("images/gcc/cc")), "bin/gcc");
  EXPECT_EQ(REQUIRE(second_.get_attributes("images/gcc/link")).link_count, 2);
  EXPECT_EQ(REQUIRE(second_.get_attributes("images/gcc")).link_count, 3);
  EXPECT_EQ(REQUIRE(second_.get_attributes("images")).link_count, 3);
  EXPECT_ERRNO(second_.find_inode("images/gcc/missing"), ENOENT);
  EXPECT_EQ(REQUIRE(second_->lookup({}, root, "..")).inode, directory_);
  const InodeNumber subdirectory = REQUIRE(second_.find_inode("images/gcc/bin"));
  EXPECT_EQ(REQUIRE(second_->lookup({}, subdirectory, "..")).inode, root);
  File file = REQUIRE(second_.open("images/gcc/link", O_RDONLY));
  EXPECT_EQ(REQUIRE(read_string(file, 3 * kMebibyte - 5, 100)), content.substr(3 * kMebibyte - 5));
  EXPECT_EQ(REQUIRE(file.seek({}, 0, SEEK_HOLE)), content.size());
}

TEST_P(ImageAttachmentTest, SerialNumbersAreUniqueAndMatchTheListings) {
  std::set<uint32_t> serial_numbers;
  for (const char* name : {"first", "second"}) {
    const InodeNumber root = REQUIRE(add_files(name, {{"a/b", name}, {"c", name}}));
    for (const InodeNumber directory : {root, REQUIRE(second_->lookup({}, root, "a")).inode}) {
      const Listing listing = REQUIRE(second_->list_directory({}, directory));
      EXPECT_EQ(listing.serial_number,
                REQUIRE(second_->get_attributes({}, directory)).serial_number);
      EXPECT_EQ(listing.parent_serial_number,
                REQUIRE(second_->lookup({}, directory, "..")).serial_number);
      for (const DirectoryEntry& entry : listing.entries) {
        EXPECT_EQ(entry.serial_number,
                  REQUIRE(second_->get_attributes({}, entry.inode)).serial_number);
        serial_numbers.insert(entry.serial_number);
      }
    }
    // The two images have their contents at the same offsets, and share one cache.
    EXPECT_EQ(REQUIRE(second_.read_file(fmt::format("images/{}/c", name))), name);
  }
  EXPECT_EQ(serial_numbers.size(), 6);
}

TEST_P(ImageAttachmentTest, OnlyItsRemovalChangesAnImage) {
  REQUIRE(add_files("image", {{"directory/file", "content"}}));
  REQUIRE(second_.make_directory("other"));
  EXPECT_ERRNO(second_.write_file("images/image/directory/file", "new"), EROFS);
  EXPECT_ERRNO(second_.write_file("images/image/new", "new"), EROFS);
  EXPECT_ERRNO(second_.unlink("images/image/directory/file"), EROFS);
  EXPECT_ERRNO(second_.set_attributes("images/image", {.mode = 0700}), EROFS);
  EXPECT_ERRNO(second_.link("images/image/directory/file", "link"), EXDEV);
  EXPECT_ERRNO(second_.rename("images/image", "images/renamed"), EBUSY);
  EXPECT_ERRNO(second_.rename("other", "images/image"), EBUSY);
  EXPECT_ERRNO(second_.remove_directory("images/image"), EBUSY);
  second_ = {};
  EXPECT_ERRNO(first_->unpin_directory({}, directory_), EBUSY);
}

TEST_P(ImageAttachmentTest, RefusesAnUnsuitableNameOrCaller) {
  const ImageSource source = make_image_source({});
  const InodeNumber root = REQUIRE(add_files("image", {{"directory/file", ""}}));
  const InodeNumber unpinned = REQUIRE(first_.make_directory("unpinned")).inode;
  REQUIRE(first_.create_cache_tree("cache"));
  REQUIRE(first_.pin_directory("cache"));
  EXPECT_ERRNO(add_files("image", {}), EEXIST);
  EXPECT_ERRNO(add_image(*first_, {}, unpinned, "new", source), EINVAL);
  EXPECT_ERRNO(add_image(*first_, {}, REQUIRE(first_.find_inode("cache")), "new", source), EXDEV);
  EXPECT_ERRNO(add_image(*first_, {}, root, "new", source), EROFS);
  EXPECT_ERRNO(add_image(*first_, {.uid = 1000}, directory_, "new", source), EPERM);
  EXPECT_ERRNO(remove_image(*first_, {.uid = 1000}, directory_, "image"), EPERM);
  EXPECT_ERRNO(remove_image(*first_, {}, kRootInode, "unpinned"), EINVAL);
  EXPECT_ERRNO(remove_image(*first_, {}, root, "directory"), EINVAL);
  EXPECT_ERRNO(remove_named_image("missing"), ENOENT);
}

TEST_P(ImageAttachmentTest, RemovalFreesTheSpaceAndEndsCachedReads) {
  const uint64_t initial_block_count = count_used_blocks();
  const InodeNumber root = REQUIRE(add_files("image", {{"file", generate_content(1, kMebibyte)}}));
  File file = REQUIRE(second_.open("images/image/file", O_RDONLY));
  REQUIRE(read_string(file, 0, 10));
  REQUIRE(second_->list_directory({}, root));
  EXPECT_GT(count_used_blocks(), initial_block_count + kMebibyte / kBlockSize);
  REQUIRE(remove_named_image("image"));
  EXPECT_EQ(count_used_blocks(), initial_block_count);
  EXPECT_ERRNO(second_.find_inode("images/image"), ENOENT);

  EXPECT_NE(REQUIRE(add_files("image", {{"file", "new"}})), root);
  EXPECT_ERRNO(read_string(file, 0, 10), ESTALE);
  EXPECT_ERRNO(second_->lookup({}, root, "file"), ESTALE);
  EXPECT_ERRNO(second_->list_directory({}, root), ESTALE);
  EXPECT_ERRNO(hold_image(*second_, {}, root), ESTALE);
  EXPECT_EQ(REQUIRE(second_.read_file("images/image/file")), "new");
}

TEST_P(ImageAttachmentTest, ListSurvivesRemovalsAtEachPosition) {
  for (const char* name : {"1", "2", "3", "4"}) REQUIRE(add_files(name, {}));
  REQUIRE(remove_named_image("2"));
  EXPECT_THAT(list_indices(), ElementsAre(4, 3, 1));
  REQUIRE(remove_named_image("4"));
  REQUIRE(remove_named_image("1"));
  REQUIRE(add_files("5", {}));
  EXPECT_THAT(list_indices(), ElementsAre(5, 3));
}

TEST_P(ImageAttachmentTest, CheckFindsAnImageThatIsMissingFromTheList) {
  for (const char* name : {"1", "2"}) REQUIRE(add_files(name, {}));
  const auto store_first_index = [&](uint32_t index) {
    return TransferSupport::get_volume(*first_).run({}, Access::kWrite, [&](Context& context) {
      return context.txn.store(ImageListWord::get_address(context.layout),
                               ImageListWord{.last_index = 2, .first_index = index}.encode());
    });
  };
  REQUIRE(store_first_index(1));
  EXPECT_THAT(REQUIRE(check_pool(pool_->open_mapped())).errors,
              ElementsAre(HasSubstr("images: the list starts at 1")));
  REQUIRE(store_first_index(2));
}

TEST_P(ImageAttachmentTest, HolderDelaysTheRemoval) {
  const InodeNumber root = REQUIRE(add_files("image", {{"file", "content"}}));
  std::optional<File> hold = REQUIRE(hold_image(*second_, {}, root));
  const Result<void> result = remove_named_image("image");
  ASSERT_ERRNO(result, EBUSY);
  EXPECT_THAT(result.error().message, HasSubstr(fmt::format("host {}", second_->get_host_index())));
  EXPECT_EQ(REQUIRE(second_.read_file("images/image/file")), "content");
  hold.reset();
  EXPECT_OK(remove_named_image("image"));
}

TEST_P(ImageAttachmentTest, LostHoldersKeepOnlyTheName) {
  const uint64_t initial_block_count = count_used_blocks();
  const InodeNumber root = REQUIRE(add_files("image", {{"file", generate_content(1, kMebibyte)}}));
  const uint32_t index = get_image_index(root);
  // So many that some shards need a block, and so that the last one is in any position.
  constexpr uint32_t kHolderCount = 200;
  for (uint32_t device = 0; device < kHolderCount; ++device)
    REQUIRE(add_image_holder(*second_, {}, index, {.device = device}));
  REQUIRE(add_image_holder(*second_, {}, index, {.device = 0}));
  EXPECT_EQ(REQUIRE(list_image_holders(*first_, {}, index)).size(), kHolderCount);
  for (uint32_t device = 1; device < kHolderCount; ++device)
    REQUIRE(remove_image_holder(*first_, {}, index, {.device = device}));

  REQUIRE(remove_named_image("image"));
  EXPECT_EQ(count_used_blocks(), initial_block_count);
  EXPECT_THAT(REQUIRE(first_.list_names("images")), ElementsAre("image"));
  EXPECT_ERRNO(first_.find_inode("images/image"), ESTALE);
  EXPECT_ERRNO(second_.read_file("images/image/file"), ESTALE);
  EXPECT_ERRNO(add_files("image", {}), EEXIST);
  EXPECT_ERRNO(first_.make_directory("images/image"), EEXIST);
  EXPECT_ERRNO(first_.remove_directory("images/image"), ESTALE);
  EXPECT_ERRNO(hold_image(*first_, {}, root), ESTALE);
  EXPECT_ERRNO(add_image_holder(*first_, {}, index, {.device = 1}), ESTALE);

  REQUIRE(release_image_holder(*second_, {}, index, {.device = 0}));
  EXPECT_ERRNO(first_.find_inode("images/image"), ENOENT);
  EXPECT_THAT(list_indices(), IsEmpty());
}

TEST_P(ImageAttachmentTest, OnlyEvidenceRemovesALostHolder) {
  const uint32_t index = get_image_index(REQUIRE(add_files("image", {})));
  const ImageHolder machine = REQUIRE(identify_machine());
  const ImageHolder other_machine{.boot_id = ~machine.boot_id, .machine_id = ~machine.machine_id};
  const ImageHolder unknown_machine{.boot_id = ~machine.boot_id};
  const ImageHolder earlier_boot{.boot_id = ~machine.boot_id, .machine_id = machine.machine_id};
  for (const ImageHolder& holder : {machine, other_machine, unknown_machine, earlier_boot})
    REQUIRE(add_image_holder(*second_, {}, index, holder));
  REQUIRE(remove_gone_holders(*first_, {}, index));
  EXPECT_THAT(REQUIRE(list_image_holders(*first_, {}, index)),
              testing::UnorderedElementsAre(machine, other_machine, unknown_machine));
}

TEST_P(ImageAttachmentTest, RetirementChangesNoResultAndSparesAReplacement) {
  const uint32_t index = get_image_index(REQUIRE(add_files("image", {{"file", "old"}})));
  REQUIRE(retire_image(*first_, {}, index, std::chrono::seconds(7)));
  EXPECT_EQ(REQUIRE(find_image(*second_, {}, directory_, "image")).idle_seconds, 7);
  EXPECT_EQ(REQUIRE(second_.read_file("images/image/file")), "old");
  REQUIRE(remove_named_image("image"));
  REQUIRE(add_files("image", {{"file", "new"}}));
  EXPECT_ERRNO(remove_image(*second_, {}, directory_, "image", index), ESTALE);
}

TEST_P(ImageAttachmentTest, CacheTreeAboveAnImageDoesNotEvictIt) {
  const std::string content = generate_content(1, 4 * kMebibyte);
  REQUIRE(add_files("image", {{"directory/file", content}}));
  const uint32_t revoked_index = get_image_index(REQUIRE(add_files("revoked", {})));
  REQUIRE(add_image_holder(*second_, {}, revoked_index, {}));
  REQUIRE(remove_named_image("revoked"));
  REQUIRE(first_->create_cache_tree({}, directory_,
                                    {.is_independent = true, .max_size = 2 * kMebibyte}));
  constexpr size_t kEntryCount = 40;
  for (size_t index = 0; index < kEntryCount; ++index) {
    REQUIRE(first_->publish_entry({}, directory_, std::to_string(index),
                                  std::as_bytes(std::span(content)).first(kMebibyte / 10)));
    REQUIRE(first_->run_maintenance());
  }
  EXPECT_LT(REQUIRE(second_.list_names("images")).size(), kEntryCount);
  EXPECT_TRUE(REQUIRE(second_.read_file("images/image/directory/file")) == content);
  REQUIRE(remove_named_image("image"));
  REQUIRE(release_image_holder(*second_, {}, revoked_index, {}));
  EXPECT_THAT(list_indices(), IsEmpty());
}

TEST_P(ImageAttachmentTest, FailedAdditionLeavesNothing) {
  const uint64_t initial_block_count = count_used_blocks();
  const uint64_t capacity = REQUIRE(first_->get_space_usage({})).data_blocks.capacity * kBlockSize;
  EXPECT_ERRNO(add_files("large", {{"file", std::string(capacity, 'x')}}), ENOSPC);
  const auto write_damaged_image = [](const ImageSink& sink) -> Result<ImageHeader> {
    const ImageHeader header = TRY(make_image_source({{"file", "content"}})(sink));
    TRY(sink(get_image_inode_offset(2), get_bytes(uint32_t{0})));
    return header;
  };
  EXPECT_TRUE(is_corruption(add_image(*first_, {}, directory_, "damaged", write_damaged_image)));
  EXPECT_THAT(REQUIRE(second_.list_names("images")), IsEmpty());
  EXPECT_EQ(count_used_blocks(), initial_block_count);
}

TEST_P(ImageAttachmentTest, RemovalWorksOnAFullPool) {
  REQUIRE(add_files("first", {{"file", generate_content(1, 8 * kMebibyte)}}));
  REQUIRE(add_files("second", {}));
  File filler = REQUIRE(first_.open("filler", O_WRONLY | O_CREAT));
  for (const size_t size : {kMebibyte, kBlockSize}) {
    while (append_string(filler, std::string(size, 'x'))) continue;
  }
  REQUIRE(remove_named_image("first"));
  reclaim_and_check();
  EXPECT_OK(append_string(filler, std::string(kMebibyte, 'x')));
}

INSTANTIATE_FOR_BACKENDS(ImageAttachmentTest);

}  // namespace
}  // namespace poolfs::test
