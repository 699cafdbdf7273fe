#include "damage/sample_pool.h"
#include "pool_editor.h"
#include "support/result_assertions.h"
#include "support/test_host.h"

namespace poolfs::test {
namespace {

// Editing the cursor stands for 65,533 trees that were created and removed.
TEST(CacheTreeIndexTest, WrapsAroundAndSkipsIndicesInUse) {
  const auto pool = std::make_shared<BufferPool>(make_sample_pool());
  const PoolEditor editor(*pool);
  ASSERT_EQ(editor.get_inode("a/b").cache_tree, 1);
  editor.get_value(editor.get_layout().get_cache_tree_word()) = kMaxCacheTreeCount - 1;
  SeededEnvironment environment(2, Liveness::kUnknown);
  const TestHost host(REQUIRE(FileSystem::join(pool, environment.make_host_options())));
  for (const uint32_t expected_index : {kMaxCacheTreeCount, 2U}) {
    const std::string path = std::to_string(expected_index);
    ASSERT_OK(host.create_cache_tree(path));
    EXPECT_EQ(REQUIRE(host.get_attributes(path)).cache_tree, expected_index);
  }
}

}  // namespace
}  // namespace poolfs::test
