#include "fs/cache_store/cache_store.h"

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

}  // namespace
}  // namespace poolfs::test
