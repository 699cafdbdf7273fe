// Replicas that return with other files, and two failures at once.
#include "common/bits.h"
#include "format/superblock.h"
#include "pair_fixture.h"
#include "pool/mapped/mapped_pool.h"
#include "server/replication/replica_environment.h"

namespace poolfs::test {
namespace {

struct FileDamage {
  const char* name;
  const char* script;  // $1 is the file. $1.old was copied while stopped, and $1.torn while in use.
};

class CatchUpTest : public PairFixture, public testing::WithParamInterface<FileDamage> {};

TEST_P(CatchUpTest, ReplicaCatchesUpUnderLoadAndThenServesAlone) {
  run_shell_checked("cp $1 $1.unreplicated", {first_.path});
  start_pair();
  Workload workload(url_);
  run_shell_checked("cp $1 $1.torn", {first_.path});
  first_.server.stop_process(SIGTERM);
  run_shell_checked("cp $1 $1.old", {first_.path});
  start_machine(first_);
  wait_for_redundancy(url_);
  first_.server.stop_process(SIGTERM);
  workload.wait_for_progress();

  run_shell_checked(GetParam().script, {first_.path});
  start_machine(first_);
  wait_for_redundancy(url_);
  second_.server.stop_process(SIGKILL);
  expect_files(url_, workload.finish_workload());
}

INSTANTIATE_TEST_SUITE_P(
    , CatchUpTest,
    testing::Values(
        FileDamage{"Absent", "rm $1"}, FileDamage{"Empty", ": >$1"},
        FileDamage{"Old", "cp $1.old $1"}, FileDamage{"Unreplicated", "cp $1.unreplicated $1"},
        FileDamage{"Term", "printf '\\1' | dd of=$1 bs=1 seek=2085 conv=notrunc"},
        FileDamage{"ZeroedInsideABatch", "dd if=/dev/zero of=$1 bs=1K count=1 conv=notrunc"},
        FileDamage{"Torn", "cp $1.torn $1"}, FileDamage{"Truncated", "truncate -s 1M $1"},
        FileDamage{"Appended", "head -c 2M /dev/urandom >>$1"},
        FileDamage{"Superblock", "dd if=/dev/urandom of=$1 bs=8 seek=1 count=300 conv=notrunc"},
        FileDamage{"Content", "dd if=/dev/urandom of=$1 bs=4K seek=1 count=7000 conv=notrunc"}),
    [](const auto& info) { return info.param.name; });

class TwoFailuresTest : public PairFixture {
 protected:
  void SetUp() override {
    PairFixture::SetUp();
    start_pair();
  }

  void expect_forced_promotion(const std::string& obstacle, uint64_t file_count) {
    const ProcessResult refusal = run_poolfs({"promote", url_});
    EXPECT_EQ(refusal.exit_status, 1);
    EXPECT_THAT(refusal.standard_error, HasSubstr(obstacle));
    EXPECT_THAT(run_poolfs_checked({"promote", url_, "--force"}), HasSubstr("promoted"));
    expect_files(url_, file_count);
  }
};

TEST_F(TwoFailuresTest, CallsFailWithoutACopyAndResumeWithOne) {
  const auto pool = REQUIRE(open_pool(url_, {.reconnect_timeout = std::chrono::seconds(4)}));
  const TestHost host(REQUIRE(FileSystem::join(pool)));
  REQUIRE(host.write_file("file", "content"));
  for (Machine* machine : {&first_, &second_}) machine->server.stop_process(SIGKILL);
  EXPECT_ERRNO(host.read_file("file"), EIO);
  EXPECT_THAT(run_poolfs({"status", url_}).standard_output,
              HasSubstr("no replica of member 0 answers"));
  start_pair();
  EXPECT_TRUE(wait_until([&] { return host.read_file("file").value_or("") == "content"; }));
}

TEST_F(TwoFailuresTest, SurvivorWithoutAnArbiterWaitsForTheOperator) {
  const uint64_t file_count = Workload(url_).finish_workload();
  Machine& primary = find_primary();
  arbiter_.stop_process(SIGKILL);
  primary.server.stop_process(SIGKILL);
  const ProcessResult status = run_poolfs({"status", url_});
  EXPECT_EQ(status.exit_status, 1);
  EXPECT_THAT(status.standard_output, HasSubstr("member 0 has no primary"));
  expect_forced_promotion(primary.host_link.get_address(), file_count);
}

TEST_F(TwoFailuresTest, SurvivorWithAnEmptyPartnerWaitsForTheOperator) {
  const uint64_t file_count = Workload(url_).finish_workload();
  second_.server.stop_process(SIGKILL);
  first_.server.stop_process(SIGKILL);
  remove(second_.path);
  start_machine(first_);
  start_machine(second_);
  first_.server.wait_for_message("cannot prove that its file is the latest");
  expect_forced_promotion("is absent", file_count);
  wait_for_redundancy(url_);
}

TEST_F(TwoFailuresTest, OldFilesNeverServeInPlaceOfTheLatest) {
  second_.server.stop_process(SIGTERM);
  run_shell_checked("cp $1 $1.old", {second_.path});
  start_machine(second_);
  wait_for_redundancy(url_);
  first_.server.stop_process(SIGTERM);
  const uint64_t file_count = Workload(url_).finish_workload();
  second_.server.stop_process(SIGTERM);

  run_shell_checked("mv $1 $1.latest; mv $1.old $1", {second_.path});
  start_machine(second_);
  start_machine(first_);
  first_.server.wait_for_message("cannot prove that its file is the latest");
  EXPECT_EQ(fetch_member(url_).get_copy_count(), 0);

  second_.server.stop_process(SIGTERM);
  run_shell_checked("mv $1.latest $1", {second_.path});
  start_machine(second_);
  wait_for_redundancy(url_);
  expect_files(url_, file_count);
}

TEST_F(TwoFailuresTest, AcceptedFileServesAfterBothWereTorn) {
  const uint64_t file_count = Workload(url_).finish_workload();
  for (const Machine* machine : {&first_, &second_})
    run_shell_checked("cp $1 $1.torn", {machine->path});
  for (Machine* machine : {&first_, &second_}) {
    machine->server.stop_process(SIGKILL);
    run_shell_checked("mv $1.torn $1", {machine->path});
  }
  run_poolfs_checked({"fsck", "--accept", first_.path});
  start_machine(first_);
  start_machine(second_);
  expect_forced_promotion("is damaged", file_count);
  wait_for_redundancy(url_);
}

TEST_F(TwoFailuresTest, DamagedOnlyCopyOverwritesNothingWithoutTheOperator) {
  second_.server.stop_process(SIGTERM);
  const uint64_t file_count = Workload(url_).finish_workload();
  first_.server.stop_process(SIGTERM);
  const auto pool = REQUIRE(MappedPool::open_path(first_.path));
  std::byte& damaged_byte = pool->get_mapped_bytes()[1 << 20];
  damaged_byte ^= std::byte{1};
  start_machine(first_);
  start_machine(second_);
  first_.server.wait_for_message("cannot prove that its file is the latest");
  damaged_byte ^= std::byte{1};  // For the check of the files.
  expect_forced_promotion("has a wrong checksum", file_count);
}

TEST_F(TwoFailuresTest, AcceptedFileCatchesUpUnlessItWasUsed) {
  first_.server.stop_process(SIGTERM);
  const uint64_t file_count = Workload(url_).finish_workload();
  run_poolfs_checked({"fsck", "--accept", first_.path});
  start_machine(first_);
  wait_for_redundancy(url_);

  first_.server.stop_process(SIGTERM);
  expect_files(url_, file_count);
  run_poolfs_checked({"fsck", "--accept", first_.path});
  REQUIRE(join_pool(first_.path).write_file("single", "content"));
  start_machine(first_);
  second_.server.wait_for_message("does not overwrite the file of");
  first_.server.stop_process(SIGTERM);
  EXPECT_EQ(REQUIRE(join_pool(first_.path).read_file("single")), "content");

  // Each file may now have changes that the other lacks.
  second_.server.stop_process(SIGTERM);
  start_machine(first_);
  start_machine(second_);
  EXPECT_THAT(run_poolfs({"promote", url_}).standard_error, HasSubstr("may lack changes"));
}

TEST_F(TwoFailuresTest, PromotionPrefersALaterFileToAnAcceptedOne) {
  first_.server.stop_process(SIGTERM);
  const uint64_t file_count = Workload(url_).finish_workload();
  second_.server.stop_process(SIGTERM);
  run_poolfs_checked({"fsck", "--accept", first_.path});
  start_machine(first_);
  start_machine(second_);
  run_poolfs_checked({"promote", url_, "--force"});
  expect_files(url_, file_count);
}

TEST_F(TwoFailuresTest, InspectionNeverWritesToTheFileOfAReplica) {
  for (const std::string command : {"fsck", "status"}) {
    EXPECT_THAT(run_poolfs({command, first_.path}).standard_error,
                HasSubstr("its server is running"));
  }
  first_.server.stop_process(SIGTERM);
  const std::string content = read_file(first_.path);
  run_poolfs_checked({"fsck", first_.path});
  run_poolfs_checked({"status", first_.path});
  const auto pool = REQUIRE(isolate_replica_file(REQUIRE(MappedPool::open_path(first_.path))));
  auto store = PoolOperation::make_store(PoolOffset{1 << 20}, {1, 2});
  REQUIRE(pool->create_connection(0)->execute({&store, 1}, {}));
  EXPECT_TRUE(read_file(first_.path) == content);
}

TEST_F(TwoFailuresTest, AcceptedLiveCopyDoesNotSupersedeItsPartner) {
  const std::filesystem::path copy_path = directory_.get_path() / "copy";
  std::filesystem::copy_file(first_.path, copy_path);
  run_poolfs_checked({"fsck", "--accept", copy_path});
  REQUIRE(join_pool(copy_path).write_file("inspected", "content"));
  const uint64_t file_count = Workload(url_).finish_workload();
  for (TestServer* server : {&arbiter_, &first_.server, &second_.server})
    server->stop_process(SIGKILL);
  std::filesystem::rename(copy_path, first_.path);
  start_machine(second_);
  start_machine(first_);
  first_.server.wait_for_message("cannot prove that its file is the latest");
  EXPECT_THAT(run_poolfs({"promote", url_}).standard_error, HasSubstr("may lack changes"));
  second_.server.stop_process(SIGTERM);
  run_poolfs_checked({"fsck", "--accept", second_.path});
  expect_files(second_.path, file_count);
}

TEST_F(TwoFailuresTest, TruncatedFilesAreReplacedWhileTheirServersRun) {
  Workload workload(url_);
  for (Machine* machine : {&second_, &first_}) {
    std::filesystem::resize_file(machine->path, 0);
    machine->server.wait_for_message("was truncated while it was served");
    machine->server.wait_for_message("its file was overwritten");
    wait_for_redundancy(url_);
    workload.wait_for_progress();
  }
  expect_files(url_, workload.finish_workload());
}

TEST_F(TwoFailuresTest, ForcedPromotionRefusesWhileALaterServerIsSilent) {
  first_.server.stop_process(SIGTERM);
  const uint64_t file_count = Workload(url_).finish_workload();
  second_.server.send_signal(SIGSTOP);
  start_machine(first_);
  EXPECT_THAT(run_poolfs({"promote", url_, "--force"}).standard_error,
              HasSubstr("is running but does not answer"));
  second_.server.send_signal(SIGCONT);
  wait_for_redundancy(url_);
  expect_files(url_, file_count);
}

class LiveDamageTest : public TwoFailuresTest {
 protected:
  void SetUp() override {
    TwoFailuresTest::SetUp();
    REQUIRE(join_pool(url_).write_file("saved", content_));
  }

  // Changes one byte in each page of the saved file.
  void damage_content(const Machine& machine) const {
    const auto pool = REQUIRE(MappedPool::open_path(machine.path));
    const std::span<std::byte> bytes = pool->get_mapped_bytes();
    size_t damaged_size = 0;
    for (size_t offset = 0; offset + kPageSize <= bytes.size(); offset += kPageSize) {
      if (std::memcmp(&bytes[offset], content_.data(), kPageSize) != 0) continue;
      bytes[offset + 100] = {};
      damaged_size += kPageSize;
    }
    ASSERT_GE(damaged_size, content_.size());
  }

  static constexpr size_t kPageSize = ContentChecksum::kDefaultPageSize;
  const std::string content_ = std::string(size_t{1} << 20, 'x');
};

TEST_F(LiveDamageTest, CatchUpUnderLoadRepairsThePrimary) {
  Workload workload(url_);
  second_.server.stop_process(SIGTERM);
  workload.wait_for_progress();
  damage_content(first_);
  start_machine(second_);
  wait_for_redundancy(url_);
  EXPECT_TRUE(REQUIRE(join_pool(url_).read_file("saved")) == content_);
  first_.server.stop_process(SIGKILL);
  EXPECT_TRUE(REQUIRE(join_pool(url_).read_file("saved")) == content_);
  expect_files(url_, workload.finish_workload());
}

TEST_F(LiveDamageTest, ReplicaRepairsADamagedPageThatABatchChanges) {
  const PoolOffset offset{read_file(first_.path).find(content_.substr(0, kPageSize))};
  for (Machine* machine : {&second_, &first_}) {
    damage_content(*machine);
    const auto pool = REQUIRE(open_pool(url_, {}));
    const auto connection = pool->create_connection(0);
    REQUIRE(connection->reconnect({}));
    auto write = PoolOperation::make_write(offset, get_bytes(content_[0]));
    REQUIRE(connection->execute({&write, 1}, {}));
    machine->server.wait_for_message("has repaired 1 damaged pages");
    EXPECT_EQ(read_file(machine->path).substr(to_integer(offset), kPageSize),
              content_.substr(0, kPageSize));
    run_poolfs_checked({"fsck", "--repair", url_});
    EXPECT_TRUE(REQUIRE(join_pool(url_).read_file("saved")) == content_);
    EXPECT_EQ(fetch_status(*machine).failover_count, 0);
  }
}

TEST_F(TwoFailuresTest, CatchUpOverASlowLinkFailsNoWrite) {
  const TestHost host = join_pool(url_);
  second_.server.stop_process(SIGKILL);
  const std::string content(size_t{8} << 20, 'x');
  REQUIRE(host.write_file("file", content));
  failover_timeout_ = std::chrono::seconds(1);
  first_.server.stop_process(SIGTERM);
  start_machine(first_);
  second_.peer_link.set_byte_delay(std::chrono::microseconds(15));
  start_machine(second_);
  second_.server.wait_for_message("is now joining");
  for (uint64_t size = 0; size <= ReplicaOptions().max_backlog_size + content.size();
       size += content.size()) {
    REQUIRE(host.write_file("file", content));
  }
  second_.peer_link.set_byte_delay({});
  wait_for_redundancy(url_);
  EXPECT_TRUE(REQUIRE(host.read_file("file")) == content);
}

TEST_F(TwoFailuresTest, ForcedPromotionRefusesToReplaceALaterTornFile) {
  first_.server.stop_process(SIGTERM);
  const uint64_t file_count = Workload(url_).finish_workload();
  second_.server.stop_process(SIGKILL);
  run_shell_checked("cp $1 $1.torn; mv $1.torn $1", {second_.path});
  start_machine(first_);
  start_machine(second_);
  ASSERT_THAT(run_poolfs({"promote", url_, "--force"}).standard_error, HasSubstr("fsck --accept"));
  second_.server.stop_process(SIGTERM);
  run_poolfs_checked({"fsck", "--accept", "--force", second_.path});
  start_machine(second_);
  run_poolfs_checked({"promote", url_, "--force"});
  expect_files(url_, file_count);
}

TEST_F(TwoFailuresTest, FileOfVersion11GetsTheFeatureBitWithItsFirstRole) {
  for (Machine* machine : {&first_, &second_}) {
    machine->server.stop_process(SIGTERM);
    clear_features(*machine, kCheckedReplicaFeature | kPageSumsFeature);
    std::filesystem::remove(get_sums_path(*machine));
  }
  start_pair();
  for (const Machine* machine : {&first_, &second_}) {
    EXPECT_NE(load_superblock(*machine).features & kCheckedReplicaFeature, 0);
    EXPECT_NE(load_superblock(*machine).features & kPageSumsFeature, 0);
  }
}

}  // namespace
}  // namespace poolfs::test
