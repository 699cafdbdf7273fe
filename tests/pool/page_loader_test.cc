#include "pool/durable/page_loader.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include "pool/mapped/mapped_pool.h"
#include "support/paths.h"
#include "support/result_assertions.h"

namespace poolfs::test {
namespace {

constexpr uint64_t kPageSize = 4096;
constexpr uint64_t kPageCount = 5;

Region make_page_region(uint64_t index, uint64_t count = 1) {
  return {PoolOffset{index * kPageSize}, count * kPageSize};
}

TEST(PageLoaderTest, ReleaseFreesCopiesAndKeepsSubstitutedPages) {
  const TemporaryDirectory directory;
  const Region all_pages = make_page_region(0, kPageCount);
  const auto pool = REQUIRE(MappedPool::create_file(directory.get_path() / "pool", all_pages.size));
  const auto fill_file = [&](char value) {
    const std::string bytes(all_pages.size, value);
    ASSERT_EQ(pwrite(pool->get_file().get(), bytes.data(), bytes.size(), 0), std::ssize(bytes));
  };
  const auto load_first_bytes = [&] {
    std::string text;
    for (uint64_t index = 0; index < kPageCount; ++index)
      text += static_cast<char>(pool->get_memory().get_bytes(make_page_region(index)).front());
    return text;
  };
  fill_file('a');
  REQUIRE(pool->make_mapping_private({&all_pages, 1}, /*has_page_sums=*/false));
  PageLoader loader(pool->get_memory(), {all_pages},
                    [](const Error& error) { ADD_FAILURE() << describe_error(error); });

  loader.copy_pages(std::array{make_page_region(0, 4)});
  REQUIRE(loader.substitute_page(make_page_region(1)));
  pool->get_memory().get_bytes(make_page_region(1)).front() = std::byte{'s'};
  fill_file('b');
  EXPECT_EQ(load_first_bytes(), "asaab");
  loader.release_pages(make_page_region(2));
  EXPECT_EQ(load_first_bytes(), "asbab");
  loader.release_pages(all_pages);
  EXPECT_EQ(load_first_bytes(), "bsbbb");
}

}  // namespace
}  // namespace poolfs::test
