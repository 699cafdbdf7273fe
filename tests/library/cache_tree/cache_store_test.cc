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

}  // namespace
}  // namespace poolfs::test
