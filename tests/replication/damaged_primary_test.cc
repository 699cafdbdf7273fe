// Damage of a primary in the records and data blocks, whose reads only hosts verify.
#include <fcntl.h>

#include "admin/admin.h"
#include "pair_fixture.h"
#include "poolfs/admin.h"

namespace poolfs::test {
namespace {

constexpr std::string_view kName = "name_of_the_saved_file";
constexpr std::string_view kTarget = "target_in_the_record_of_the_link";

class DamagedPrimaryTest : public PairFixture {
 protected:
  void SetUp() override {
    PairFixture::SetUp();
    start_pair();
    const TestHost host = join_pool(url_);
    REQUIRE(host.write_file(kName, content_));
    REQUIRE(host.make_symlink("link", kTarget));
  }

  // Changes two bytes of each occurrence of `text`, which is more than a checksum can correct.
  static void damage_text(const Machine& machine, std::string_view text) {
    const auto pool = REQUIRE(MappedPool::open_path(machine.path));
    const std::span<std::byte> bytes = pool->get_mapped_bytes();
    const std::string_view file(reinterpret_cast<const char*>(bytes.data()), bytes.size());
    ASSERT_NE(file.find(text), file.npos);
    for (size_t offset = 0; (offset = file.find(text, offset)) != file.npos;) {
      bytes[offset] ^= std::byte{0x33};
      bytes[offset + 1] ^= std::byte{0x55};
    }
  }

  void expect_intact_files() {
    const TestHost host = join_pool(url_);
    EXPECT_THAT(REQUIRE(host.list_names("")), testing::ElementsAre("link", kName));
    EXPECT_EQ(REQUIRE(host.read_file(kName)), content_);
    EXPECT_EQ(REQUIRE(host.read_symlink("link")), kTarget);
  }

  const std::string last_bytes_ = "last bytes of the content";
  const std::string content_ = std::string(20'000, 'c') + last_bytes_;
};

TEST_F(DamagedPrimaryTest, ReadRepairsADataBlock) {
  damage_text(find_primary(), last_bytes_);
  EXPECT_EQ(REQUIRE(join_pool(url_).read_file(kName)), content_);
}

TEST_F(DamagedPrimaryTest, LookupRepairsANameRecord) {
  damage_text(find_primary(), kName);
  EXPECT_EQ(REQUIRE(join_pool(url_).read_file(kName)), content_);
}

TEST_F(DamagedPrimaryTest, ListingRepairsANameRecord) {
  damage_text(find_primary(), kName);
  expect_intact_files();
}

TEST_F(DamagedPrimaryTest, HostReadsAgainOnceTheBackupHasReturned) {
  Machine& primary = find_primary();
  get_partner(primary).server.stop_process(SIGTERM);
  const TestHost host = join_pool(url_);
  damage_text(primary, kName);
  EXPECT_TRUE(is_corruption(host.read_file(kName)));
  // Its records are intact, and share the damaged page.
  EXPECT_EQ(REQUIRE(host.read_symlink("link")), kTarget);

  start_machine(get_partner(primary));
  wait_for_redundancy(url_);
  EXPECT_EQ(REQUIRE(host.read_file(kName)), content_);
}

TEST_F(DamagedPrimaryTest, LockOfAClosedFileEndsOnceItsRecordIsRepaired) {
  Machine& primary = find_primary();
  const FileLock lock{
      .type = LockType::kExclusive, .first_byte = 0x1234567890ab, .last_byte = 0x2345678901bc};
  const TestHost holder = join_pool(url_);
  const TestHost waiter = join_pool(url_);
  File other_file = REQUIRE(waiter.open(kName, O_RDWR));
  {
    File file = REQUIRE(holder.open(kName, O_RDWR));
    REQUIRE(file.set_lock({}, lock, false));
    // This replaces the record that the holder has cached.
    REQUIRE(other_file.set_lock({}, {.type = LockType::kExclusive, .last_byte = 0}, false));
    get_partner(primary).server.stop_process(SIGTERM);
    damage_text(primary, {reinterpret_cast<const char*>(&lock.first_byte), 2 * sizeof(uint64_t)});
  }
  start_machine(get_partner(primary));
  EXPECT_TRUE(wait_until([&] { return other_file.set_lock({}, lock, false).has_value(); }));
}

// No scrub precedes these repairs, as if the primary had changed since.
TEST_F(DamagedPrimaryTest, RepairRemovesNothingThatTheBackupHasIntact) {
  for (const std::string_view text : {kName, kTarget, std::string_view(last_bytes_)}) {
    damage_text(find_primary(), text);
    EXPECT_THAT(REQUIRE(repair_pool(REQUIRE(open_pool(url_, {})))), testing::IsEmpty()) << text;
    expect_intact_files();
  }
}

TEST_F(DamagedPrimaryTest, RepairStopsAtDamageOfASolePrimary) {
  for (const std::string_view text : {kName, kTarget, std::string_view(last_bytes_)}) {
    Machine& primary = find_primary();
    get_partner(primary).server.stop_process(SIGTERM);
    const auto pool = REQUIRE(open_pool(url_, {}));
    damage_text(primary, text);
    const auto changes = repair_pool(pool);
    ASSERT_FALSE(changes) << text;
    EXPECT_THAT(changes.error().message, HasSubstr("once the pool is redundant"));

    start_machine(get_partner(primary));
    wait_for_redundancy(url_);
    expect_intact_files();
  }
}

}  // namespace
}  // namespace poolfs::test
