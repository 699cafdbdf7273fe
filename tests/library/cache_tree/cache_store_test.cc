#include "fs/cache_store/cache_store.h"

#include "common/os/temporary_file.h"
#include "support/library_fixture.h"

namespace poolfs::test {
namespace {

using CacheStoreTest = LibraryTest;
INSTANTIATE_FOR_BACKENDS(CacheStoreTest);

TEST_P(CacheStoreTest, ReaderKeepsTheSignatureOfAReplacedObject) {
  create_pool();
  REQUIRE(first_.create_cache_tree("cache", {}));
  const auto store_object = [&](const std::string& signature) {
    const std::array content{std::byte{1}};
    Upload upload = CacheStore(*first_).begin_upload(
        {}, REQUIRE(ObjectPath::create({"cache", "object"})), {.signature = signature});
    REQUIRE(upload.commit_object(content));
  };
  store_object("old");
  const ObjectReader reader = REQUIRE(CacheStore(*second_).open_object({}, "cache/object"));
  store_object("new");
  REQUIRE(first_->reclaim_space(ReclaimScope::kOrphans));
  EXPECT_EQ(REQUIRE(reader.read_signature({})), "old");
}

TEST_P(CacheStoreTest, UploadThatLeavesAFileLateSharesThePublishedObject) {
  create_pool();
  REQUIRE(first_.create_cache_tree("cache", {}));
  const auto begin_upload = [](FileSystem& host) {
    return CacheStore(host).begin_upload({}, REQUIRE(ObjectPath::create({"cache", "object"})), {});
  };
  const auto make_part = [](char value) { return std::vector(kBlockSize, std::byte(value)); };
  const auto finish_upload = [&](Upload upload, char value) {
    REQUIRE(upload.write_part(make_part(value)));
    REQUIRE(upload.commit_object(make_part('c')));
    return REQUIRE(first_.get_attributes("cache/object")).serial_number;
  };
  Upload leader = begin_upload(*first_);
  Upload early = begin_upload(*first_);
  Upload late = begin_upload(*second_);
  Upload different = begin_upload(*second_);
  for (Upload* upload : {&leader, &early, &late, &different})
    REQUIRE(upload->write_part(make_part('a')));
  REQUIRE(leader.write_part(make_part('X')));
  const auto serial_number = finish_upload(std::move(early), 'b');
  EXPECT_EQ(finish_upload(std::move(late), 'b'), serial_number);
  EXPECT_NE(finish_upload(std::move(different), 'Y'), serial_number);
  EXPECT_EQ(
      REQUIRE(second_.read_file("cache/object")),
      std::string(kBlockSize, 'a') + std::string(kBlockSize, 'Y') + std::string(kBlockSize, 'c'));
}

// The pool is full of entries, and has free space for less than half of an upload.
class FullCacheStoreTest : public LibraryTest {
 protected:
  static constexpr size_t kPartCount = 6;
  static constexpr size_t kEntrySize = 64 << 10;

  void SetUp() override {
    create_pool({.size = 64 << 20});
    REQUIRE(first_.create_cache_tree("cache", {true, 64 << 20}));
    const Usage blocks = REQUIRE(first_->get_space_usage({})).data_blocks;
    entry_count_ = (blocks.capacity * 9 / 10 - blocks.used) * kBlockSize / kEntrySize;
    for (size_t index = 0; index < entry_count_; ++index)
      REQUIRE(first_.write_file(fmt::format("cache/{}", index), std::string(kEntrySize, 'x')));
    REQUIRE(first_->run_maintenance());
    entry_count_ = count_entries();
  }
  size_t count_entries() { return REQUIRE(second_.list_names("cache")).size(); }
  std::span<const std::byte> get_part(size_t index) const {
    return std::as_bytes(std::span(content_)).subspan(index * kMaxWholeFileSize, kMaxWholeFileSize);
  }
  Upload write_incomplete_upload() {
    Upload upload =
        CacheStore(*first_).begin_upload({}, REQUIRE(ObjectPath::create({"cache", "object"})));
    for (size_t index = 0; index + 1 < kPartCount; ++index)
      REQUIRE(upload.write_part(get_part(index)));
    return upload;
  }
  void commit_and_compare(Upload& upload) {
    REQUIRE(upload.commit_object(get_part(kPartCount - 1)));
    EXPECT_TRUE(REQUIRE(second_.read_file("cache/object")) == content_);
  }

  const std::string content_ = generate_content(1, kPartCount* kMaxWholeFileSize);
  size_t entry_count_ = 0;
};
INSTANTIATE_FOR_BACKENDS(FullCacheStoreTest);

TEST_P(FullCacheStoreTest, UploadEvictsOnlyAtItsCommit) {
  Upload upload = write_incomplete_upload();
  EXPECT_EQ(count_entries(), entry_count_);
  commit_and_compare(upload);
  EXPECT_LT(count_entries(), entry_count_);
}

TEST_P(FullCacheStoreTest, UploadSucceedsWithoutATemporaryDirectory) {
  const std::string directory = get_temporary_directory();
  const auto restore_directory = [&](void*) { setenv("TMPDIR", directory.c_str(), 1); };
  const std::shared_ptr<void> scope(nullptr, restore_directory);
  setenv("TMPDIR", (directory + "/missing/directory").c_str(), 1);
  Upload upload = write_incomplete_upload();
  EXPECT_FALSE(upload.is_spooled());
  commit_and_compare(upload);
}

}  // namespace
}  // namespace poolfs::test
