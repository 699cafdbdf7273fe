// fsck through a memory server, which prefetches the trees of many inodes at once.
#include "remote/file_system_fixture.h"
#include "session/reconnecting_connection.h"

namespace poolfs::test {
namespace {

class RemoteFsckTest : public FileSystemFixture {
 protected:
  void SetUp() override {
    create_pool({.size = uint64_t{128} << 20, .max_entries = 20'000, .max_hosts = 4});
    const TestHost host = join_mapped_host();
    for (int index = 0; index < 100; ++index) {
      REQUIRE(host.make_directory(fmt::format("d{}", index)));
      File file = REQUIRE(host.open(fmt::format("d{}/sparse", index), O_WRONLY | O_CREAT));
      // More extents than an inode record holds.
      for (uint64_t block = 0; block < 40; block += 2) {
        REQUIRE(write_string(file, block * kBlockSize, "content"));
      }
    }
    for (int index = 0; index < 2000; ++index) {
      REQUIRE(host.write_file(fmt::format("d0/{}", index), ""));
    }
  }

  CheckReport check_remote_pool() const {
    return REQUIRE(check_pool(REQUIRE(open_pool(server_->get_url()))));
  }
};

TEST_F(RemoteFsckTest, RoundTripsDependOnTheHeightOfTreesAndNotOnTheirNodes) {
  CheckReport report;
  EXPECT_LE(count_round_trips([&] { report = check_remote_pool(); }), 60);
  EXPECT_TRUE(report.is_exact);
  EXPECT_THAT(report.errors, testing::IsEmpty());
  EXPECT_EQ(report.name_count, 2200);
}

TEST_F(RemoteFsckTest, ReportsTheSameDamageAsOnAMappedPool) {
  const Layout layout = REQUIRE(attach_pool(memory_, get_system_environment()))->layout;
  const PoolMemory& memory = memory_->get_memory();
  std::vector<PoolOffset> used_addresses;
  for (const Heap heap : {Heap::kLine, Heap::kPage}) {
    const uint64_t word_count = layout.get_unit_count(heap) * kUnitSizes[heap] / kWordSize;
    for (uint64_t index = 0; index < word_count; ++index) {
      const PoolOffset address = get_word_address(layout.get_unit(heap, 0), index);
      if (REQUIRE(memory.load_word(address)).value != 0) used_addresses.push_back(address);
    }
  }
  size_t error_count = 0;
  for (size_t index = 0; index < used_addresses.size(); index += used_addresses.size() / 10) {
    const PoolOffset address = used_addresses[index];
    const Word original = REQUIRE(memory.load_word(address));
    const Word intent =
        make_word(original.value, make_transaction_id(kNoWorker, 1), WordState::kPending);
    for (const Word& damaged : {Word{original.value ^ 1, original.tag}, intent}) {
      ASSERT_TRUE(REQUIRE(memory.swap_word(address, original, damaged)));
      const CheckReport expected = REQUIRE(check_pool(memory_));
      EXPECT_EQ(check_remote_pool().errors, expected.errors) << "address " << to_integer(address);
      error_count += expected.errors.size();
      ASSERT_TRUE(REQUIRE(memory.swap_word(address, damaged, original)));
    }
  }
  EXPECT_GT(error_count, 0);
}

}  // namespace
}  // namespace poolfs::test
