// A file that is not a usable pool is refused by every entry point, and stays as it is.
#include <gmock/gmock.h>

#include "damage/sample_pool.h"
#include "format/superblock.h"
#include "pool/mapped/mapped_pool.h"
#include "server/memory_server.h"
#include "support/commands.h"
#include "support/result_assertions.h"
#include "support/test_pool.h"

namespace poolfs::test {
namespace {

using testing::HasSubstr;

struct RefusalCase {
  const char* name;
  std::function<void(std::string&)> damage_pool;
  const char* cause;
};

void PrintTo(const RefusalCase& test_case, std::ostream* stream) { *stream << test_case.name; }

std::vector<RefusalCase> list_refusal_cases() {
  return {
      {"Empty", [](auto& bytes) { bytes.clear(); }, "empty"},
      {"TruncatedInSuperblock", [](auto& bytes) { bytes.resize(64); }, "truncated"},
      {"TruncatedAfterSuperblock", [](auto& bytes) { bytes.resize(4096); }, "truncated"},
      {"TruncatedByOneByte", [](auto& bytes) { bytes.pop_back(); }, "truncated"},
      {"ZeroFilled", [](auto& bytes) { bytes.assign(bytes.size(), '\0'); }, "not a poolfs pool"},
      {"Text", [](auto& bytes) { bytes = "#!/bin/sh\n"; }, "not a poolfs pool"},
      {"Random", [](auto& bytes) { bytes = generate_content(1, 1 << 20); }, "not a poolfs pool"},
      {"NewerFormat", [](auto& bytes) { bytes[offsetof(Superblock, format_version)] = 3; },
       "format version 3 is newer than supported version 2"},
      {"UnknownFeature",
       [](auto& bytes) {
         auto& superblock = *reinterpret_cast<Superblock*>(bytes.data());
         superblock.features = uint64_t{1} << 40;
         superblock.checksum = compute_superblock_checksum(superblock);
       },
       "unsupported feature bits 0x10000000000; upgrade poolfs"},
      {"OlderFormat", [](auto& bytes) { bytes[offsetof(Superblock, format_version)] = 1; },
       "run `poolfs upgrade`"},
      {"IncompleteUpgrade", [](auto& bytes) { bytes[offsetof(Superblock, upgrade_state)] = 1; },
       "run `poolfs upgrade` again"},
      {"CorruptGeometry", [](auto& bytes) { bytes[offsetof(Superblock, geometry) + 17] ^= 1; },
       "superblock is corrupt"},
  };
}

class RefusalTest : public testing::TestWithParam<RefusalCase> {
 protected:
  void SetUp() override {
    const PoolContent content = make_sample_pool();
    bytes_.assign(reinterpret_cast<const char*>(content.data()), content.size() * sizeof(Word));
    GetParam().damage_pool(bytes_);
    write_file(path_, bytes_);
    std::filesystem::create_directory(directory_.get_path() / "mount");
  }
  void TearDown() override { EXPECT_TRUE(read_file(path_) == bytes_) << "the file was modified"; }

  void expect_refusal(const std::string& location) const {
    const auto host =
        open_pool(location).and_then([](auto pool) { return FileSystem::join(pool); });
    ASSERT_FALSE(host);
    EXPECT_THAT(host.error().message, HasSubstr(GetParam().cause));
    for (const auto& arguments : std::vector<std::vector<std::string>>{
             {"status", location},
             {"fsck", location},
             {"fence", location, "0"},
             {"mount", location, directory_.get_path() / "mount"}}) {
      const ProcessResult result = run_poolfs(arguments);
      EXPECT_EQ(result.exit_status, 1) << arguments[0];
      EXPECT_THAT(result.standard_error + result.standard_output,
                  AllOf(HasSubstr(GetParam().cause), HasSubstr(location)))
          << arguments[0];
    }
  }

  TemporaryDirectory directory_;
  const std::string path_ = directory_.get_path() / "pool";
  std::string bytes_;
};

TEST_P(RefusalTest, NamesTheCause) {
  expect_refusal(path_);
  // The server knows nothing of the format, so its clients refuse the pool.
  if (bytes_.empty()) return;
  const auto server = REQUIRE(MemoryServer::start(
      REQUIRE(MappedPool::open_path(path_)), {.listen_address = "127.0.0.1:0", .thread_count = 2}));
  expect_refusal(server->get_url());
}

INSTANTIATE_TEST_SUITE_P(, RefusalTest, testing::ValuesIn(list_refusal_cases()),
                         testing::PrintToStringParamName());

TEST(ImageHeaderTest, DamageIsRefusedBeforeAHostJoins) {
  const auto pool = std::make_shared<BufferPool>(make_sample_pool());
  pool->get_bytes()[kSuperblockSize + 12] ^= std::byte{1};
  const PoolContent content = pool->get_content();
  EXPECT_THAT(check_pool(pool).error().message, HasSubstr("base image header is damaged"));
  EXPECT_THAT(FileSystem::join(pool).error().message, HasSubstr("base image header is damaged"));
  EXPECT_TRUE(pool->get_content() == content) << "the pool was modified";
}

TEST(SuperblockTest, EveryBitFlipIsRefused) {
  const auto pool = std::make_shared<BufferPool>(make_sample_pool());
  for (size_t bit = 0; bit < 8 * sizeof(Superblock); ++bit) {
    pool->get_bytes()[bit / 8] ^= std::byte{1} << bit % 8;
    EXPECT_FALSE(read_pool_status(pool)) << "bit " << bit;
    pool->get_bytes()[bit / 8] ^= std::byte{1} << bit % 8;
  }
  EXPECT_OK(read_pool_status(pool));
}

}  // namespace
}  // namespace poolfs::test
