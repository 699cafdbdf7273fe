// `poolfs grow`. The directory's CMakeLists.txt also runs some of these tests on durable servers.
#include "format/growth.h"

#include <fcntl.h>

#include "format/level_word.h"
#include "format/superblock.h"
#include "machine_fixture.h"
#include "pool/durable/log_format.h"

namespace poolfs::test {
namespace {

constexpr uint64_t kMiB = uint64_t{1} << 20;
// Each of the 6 partitions gains this many blocks for --size 256M.
constexpr uint64_t kAddedBlockCount = 5472;
constexpr uint64_t kGrownSize = 128 * kMiB + 6 * kAddedBlockCount * kBlockSize;
// Files of 1 MiB that exceed the initial pool.
constexpr uint64_t kFileCount = 140;

std::string get_large_name(uint64_t index) { return fmt::format("large{}", index); }

std::string make_large_content(uint64_t index) {
  std::string content(kMiB, static_cast<char>(index));
  for (size_t offset = 0; offset < content.size(); offset += kBlockSize)
    fmt::format_to(&content[offset], "{} {}", index, offset);
  return content;
}

// Writes the files from `index` on, until the pool is full or has `end_index` of them. Returns the
// number of files that it has then.
uint64_t write_large_files(const TestHost& host, uint64_t index, uint64_t end_index) {
  for (; index < end_index; ++index) {
    const Result<void> result = host.write_file(get_large_name(index), make_large_content(index));
    if (result) continue;
    EXPECT_ERRNO(result, ENOSPC);
    break;
  }
  return index;
}

void expect_large_files(const TestHost& host, uint64_t file_count) {
  for (uint64_t index = 0; index < file_count; ++index)
    ASSERT_TRUE(REQUIRE(host.read_file(get_large_name(index))) == make_large_content(index))
        << index;
}

class GrowthTest : public MachineTest {
 protected:
  std::vector<std::string> make_growth_command(const std::string& size) const {
    return {"grow", url_, "--size=" + size};
  }
  std::string grow_pool(const std::string& size = "256M") const {
    return run_poolfs_checked(make_growth_command(size));
  }
  uint64_t fetch_pool_size() const {
    return nlohmann::json::parse(run_poolfs_checked({"status", url_, "--json"})).at("pool_size");
  }
  std::filesystem::path get_first_path(size_t index) const {
    return machines_[index].directory.get_path() / "pool";
  }

  // Grows the pool, and stores more than it could hold before.
  void grow_and_fill_pool() const {
    grow_pool();
    ASSERT_EQ(write_large_files(join_pool(url_), 0, kFileCount), kFileCount);
  }

  void expect_grown_pool() const {
    EXPECT_EQ(fetch_pool_size(), kGrownSize);
    expect_large_files(join_pool(url_), kFileCount);
    run_poolfs_checked({"fsck", url_});
  }
};

TEST_F(GrowthTest, HostsOfAFullPoolUseTheAddedBlocksWithoutAFailover) {
  start_pool(3, 0);
  {
    const TestHost writer = join_pool(url_);
    const TestHost reader = join_pool(url_);
    const TestHost remover = join_pool(url_);
    const uint64_t capacity = REQUIRE(writer->get_space_usage({})).data_blocks.capacity;
    const uint64_t initial_count = write_large_files(writer, 0, kFileCount);
    ASSERT_LT(initial_count, 128);
    EXPECT_THAT(grow_pool("320M"), HasSubstr("the pool has 320.0 MiB"));
    const uint64_t file_count = write_large_files(writer, initial_count, 320);
    EXPECT_GE(file_count, initial_count + 170);
    expect_large_files(reader, file_count);
    for (uint64_t index = kFileCount; index < file_count; ++index)
      ASSERT_OK(remover.unlink(get_large_name(index)));
    EXPECT_EQ(REQUIRE(reader->get_space_usage({})).data_blocks.capacity,
              capacity + 192 * kMiB / kBlockSize);
  }
  EXPECT_THAT(grow_pool("320M"), testing::Not(HasSubstr("grew")));
  EXPECT_THAT(grow_pool("512M"), HasSubstr("grew the files of partition 5"));
  for (const MemberReport& member : fetch_member_reports(REQUIRE(parse_pool_url(url_)), key_)) {
    for (const ReplicaReport& replica : member.replicas)
      EXPECT_EQ(REQUIRE(replica.status).failover_count, 0) << replica.address;
  }
  run_poolfs_checked({"fsck", url_});
  const TestPool copy(Backend::kMapped, {.size = 256 * kMiB});
  run_shell_checked(R"("$1" export "$2" | "$1" import "$3")",
                    {get_poolfs_binary(), url_, copy.open()->get_location()});
  expect_large_files(copy.join_host(), kFileCount);
}

TEST_F(GrowthTest, UnchangedCommandsRestartTheServers) {
  start_pool(3, 0);
  grow_and_fill_pool();
  for (const int signal_number : {SIGKILL, SIGTERM}) {
    for (Machine& machine : machines_) machine.server.stop_process(signal_number);
    for (size_t index = 0; index < machines_.size(); ++index) start_machine(index);
    wait_until_redundant();
    expect_grown_pool();
  }
}

TEST_F(GrowthTest, ReplacedAndAddedMachinesGetGrownFiles) {
  start_pool(3, 1);
  grow_and_fill_pool();
  const uint64_t size = file_size(get_first_path(0));
  for (size_t index = 0; index < 3; ++index) {
    machines_[index].server.stop_process(SIGTERM);
    if (index == 0) machines_[index].destroy_machine();
    if (index != 0) resize_file(get_first_path(index), index == 1 ? size - kMiB : size + kMiB);
    start_machine(index);
    wait_until_redundant();
    EXPECT_EQ(file_size(get_first_path(index)), size);
  }
  change_pool("add", {3});
  machines_[0].destroy_machine();
  expect_large_files(join_pool(url_), kFileCount);
  start_machine(0);
  wait_until_redundant();
  expect_grown_pool();
}

// Each file keeps its trailer. No request accesses the removed bytes, so none raises SIGBUS.
TEST_F(GrowthTest, TruncatedFilesAreReplacedWhileTheirServersRun) {
  start_pool(3, 0);
  grow_and_fill_pool();
  const uint64_t size = file_size(get_first_path(0));
  for (const size_t index : {1, 0}) {
    resize_file(get_first_path(index), index == 0 ? size - 1 : size * 3 / 4);
    ASSERT_TRUE(wait_until([&] {
      std::error_code error;
      return file_size(get_first_path(index), error) == size;
    })) << index;
    wait_until_redundant();
  }
  machines_[1].destroy_machine();
  start_machine(1);
  wait_until_redundant();
  expect_grown_pool();
}

// A replay or a checkpoint would otherwise restore the size of a truncated image, with a hole.
TEST(GrownImageTest, WriteDoesNotExtendATruncatedImage) {
  const TemporaryDirectory directory;
  const std::filesystem::path path = directory.get_path() / "pool";
  FileDescriptor file(open(path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600));
  resize_file(path, kMiB);
  const DurableFiles files =
      REQUIRE(DurableFiles::attach_files(make_disk_file(std::move(file), path), nullptr, nullptr));
  ASSERT_OK(files.write_content(kMiB - kLogBlockSize, LogBlock{}.bytes));
  resize_file(path, kMiB / 2);
  EXPECT_ERRNO(files.write_content(kMiB - kLogBlockSize, LogBlock{}.bytes), ENODATA);
  EXPECT_EQ(file_size(path), kMiB / 2);
}

TEST_F(GrowthTest, RefusalsNameTheCauseAndChangeNothing) {
  start_pool(3, 0);
  const uint64_t size = file_size(get_first_path(0));
  expect_refusal(make_growth_command("127M"),
                 "cannot shrink, so --size must be at least 134217728");
  expect_refusal(make_growth_command("2G"), "can grow to at most");
  expect_refusal({"grow", get_first_path(0), "--size=256M"}, "a mapped pool cannot grow");
  expect_refusal({"grow", "tcp://" + machines_[0].address, "--size=256M"},
                 "must list the machines");
  machines_[2].server.stop_process(SIGTERM);
  join_pool(url_);  // Returns after the failovers.
  expect_refusal(make_growth_command("256M"), "start its server, or remove it");
  start_machine(2);
  wait_until_redundant();
  EXPECT_EQ(file_size(get_first_path(0)), size);
  grow_pool();
  expect_refusal(make_growth_command("192M"), fmt::format("must be at least {}", kGrownSize));
}

using GrowthRefusalTest = GrowthTest;

TEST_F(GrowthRefusalTest, LevelZeroIsRefused) {
  start_pool(3, 0);
  const std::shared_ptr<Pool> pool = REQUIRE(open_pool(url_, {}));
  const auto connection = pool->create_connection(0);
  auto store = PoolOperation::make_store(LevelWord::get_address(REQUIRE(fetch_layout(*pool))), {});
  REQUIRE(connection->reconnect({}));
  REQUIRE(connection->execute({&store, 1}, {}));
  expect_refusal(make_growth_command("256M"), "active level is 0, and a growth needs level 1");
}

TEST_F(GrowthRefusalTest, MachineWithoutRoomIsRefused) {
  start_pool(3, 0);
  const uint64_t size = file_size(get_first_path(0));
  Machine& machine = machines_[2];
  machine.destroy_machine();
  const auto server = REQUIRE(ChildProcess::spawn(
      {"unshare", "--mount", "--map-root-user", "sh", "-c",
       R"(mount -t tmpfs -o size=128M none $0 && exec "$@")", machine.directory.get_path(),
       get_poolfs_binary(), "serve", get_first_path(2), "--threads=1", "--failover-timeout=1h",
       fmt::format("--machines={}", fmt::join(listed_addresses_, ",")),
       "--this-machine=" + machine.address}));
  wait_until_redundant();
  expect_refusal(make_growth_command("256M"), "for its larger replicas");
  EXPECT_EQ(file_size(get_first_path(0)), size);
}

// A killed command has extended that many replicas of partition 0, and with 3 has also raised its
// size word. Then the machine of its primary, or that of its backup, restarts or is replaced.
class InterruptedGrowthTest : public GrowthTest,
                              public testing::WithParamInterface<std::tuple<size_t, size_t>> {};

TEST_P(InterruptedGrowthTest, RepeatedCommandCompletesIt) {
  const auto [step_count, machine_index] = GetParam();
  start_pool(3, 0);
  Workload workload(url_);
  const Layout layout = REQUIRE(fetch_layout(*REQUIRE(open_pool(url_, {}))));
  const uint64_t size = GrowthLayout(layout).compute_file_size(kAddedBlockCount);
  const MemberAddresses addresses = load_table().list_members()[0];
  for (size_t step = 0; step < step_count; ++step) {
    ASSERT_TRUE(wait_until([&] {
      ControlClient client(addresses[step % 2], key_);
      const ReplicaStatus status = REQUIRE(decode_status(REQUIRE(
          client.exchange_frames(make_frame(FrameType::kGrowthRequest, GrowthRequest{size})))));
      return (step < 2 ? status.allocated_size : status.required_size) == size;
    }));
  }
  workload.wait_for_progress();
  machines_[machine_index].server.stop_process(SIGKILL);
  if (step_count % 2 != 0) machines_[machine_index].destroy_machine();
  workload.wait_for_progress();
  start_machine(machine_index);
  wait_until_redundant();
  grow_and_fill_pool();
  expect_files(url_, workload.finish_workload());
  expect_grown_pool();
}

INSTANTIATE_TEST_SUITE_P(, InterruptedGrowthTest,
                         testing::Combine(testing::Values(1, 2, 3), testing::Values(0, 1)));

}  // namespace
}  // namespace poolfs::test
