// What hosts and operators see of damaged pages, and the sums file.
#include "common/bits.h"
#include "format/superblock.h"
#include "pair_fixture.h"
#include "pool/integrity/process_slot.h"
#include "pool/mapped/mapped_pool.h"
#include "pool/protocol/batch_codec.h"

namespace poolfs::test {
namespace {

constexpr uint64_t kPageSize = ContentChecksum::kDefaultPageSize;

class DamagedPageTest : public PairFixture {
 protected:
  void SetUp() override {
    PairFixture::SetUp();
    start_pair();
    REQUIRE(join_pool(url_).write_file("saved", "content"));
    const Superblock superblock = load_superblock(first_);
    // No host uses the descriptors of the last workers.
    const uint64_t end = to_integer(REQUIRE(superblock.compute_layout()).get_global_word(0));
    word_address_ = PoolOffset{(end / kPageSize - 1) * kPageSize};
    pool_ = REQUIRE(open_pool(url_, {}));
    connection_ = pool_->create_connection(0);
  }

  static void flip_bit(const Machine& machine, PoolOffset offset) {
    REQUIRE(MappedPool::open_path(machine.path))->get_mapped_bytes()[to_integer(offset)] ^=
        std::byte{1};
  }

  // `script` runs between the stop and the start, with the path of each replica's file.
  void restart_pair(int signal_number, const char* script) {
    for (Machine* machine : {&second_, &first_}) machine->server.stop_process(signal_number);
    for (Machine* machine : {&first_, &second_}) {
      run_shell_checked(script, {machine->path});
      start_machine(*machine);
    }
  }

  // Leaves `first_` with the only current file.
  void stop_servers_around_write() {
    second_.server.stop_process(SIGTERM);
    REQUIRE(join_pool(url_).write_file("later", "content"));
    first_.server.stop_process(SIGTERM);
  }

  // Promotes `machine`, and restores its earlier file. The pair must then wait for the operator.
  void check_restore_after_promotion(Machine& machine) {
    run_shell_checked("cp -a $1 $1.old", {machine.path});
    start_machine(machine);
    run_poolfs_checked({"promote", url_, "--force"});
    REQUIRE(join_pool(url_).write_file("lost", "content"));
    machine.server.stop_process(SIGTERM);
    run_shell_checked("cp -a $1.old $1", {machine.path});

    start_machine(first_);
    start_machine(second_);
    ASSERT_THAT(run_poolfs({"promote", url_}).standard_error, HasSubstr("files were restored"));
    first_.server.wait_for_message("were restored");
    EXPECT_EQ(fetch_member(url_).get_copy_count(), 0);
    run_poolfs_checked({"promote", url_, "--force"});
    wait_for_redundancy(url_);
  }

  Result<size_t> execute_batch(std::span<PoolOperation> batch) {
    TRY(connection_->reconnect({}));
    return connection_->execute(batch, {});
  }

  Result<Word> load_word(PoolOffset address) {
    Word word;
    auto load = PoolOperation::make_load(address, {&word, 1});
    TRY(execute_batch({&load, 1}));
    return word;
  }

  PoolOffset word_address_{};  // Starts a page of zeros without checksums of hosts.
  std::shared_ptr<Pool> pool_;
  std::unique_ptr<PoolConnection> connection_;
};

TEST_F(DamagedPageTest, BatchWithBulkDataWaitsForTheRepair) {
  for (const bool can_write : {false, true}) {
    flip_bit(first_, word_address_);
    std::vector<std::byte> bytes(kMinBulkSize);
    std::vector batch = {PoolOperation::make_read({}, bytes),
                         can_write ? PoolOperation::make_cas(word_address_, {}, {}, true)
                                   : PoolOperation::make_compare(word_address_, {})};
    EXPECT_EQ(REQUIRE(execute_batch(batch)), batch.size());
    EXPECT_EQ(std::memcmp(bytes.data(), kMagic.data(), kMagic.size()), 0);
  }
  EXPECT_EQ(fetch_status(first_).failover_count + fetch_status(second_).failover_count, 0);
}

TEST_F(DamagedPageTest, WritingBatchSkipsADependentLoadOfADamagedPage) {
  const PoolOffset source_address{to_integer(word_address_) - kPageSize};
  const Dependency dependency{.min_length = sizeof(Word), .source_distance = 1};
  for (const bool is_damaged : {false, true}) {
    if (is_damaged) flip_bit(first_, word_address_);
    std::array<Word, 2> words;
    std::array batch = {
        PoolOperation::make_store(source_address, {}),
        PoolOperation::make_load(source_address, std::span(words).first(1)),
        PoolOperation::make_dependent(PoolOperation::Kind::kDependentLoad, word_address_,
                                      get_writable_bytes(words[1]), dependency)};
    REQUIRE(execute_batch(batch));
    EXPECT_EQ(batch.back().get_resolved_range().size, is_damaged ? 0 : sizeof(Word));
  }
}

TEST_F(DamagedPageTest, LostPageOfWordsFailsOnlyItsOwnBatches) {
  for (const Machine* machine : {&first_, &second_}) flip_bit(*machine, word_address_);
  const Result<Word> word = load_word(word_address_);
  ASSERT_TRUE(is_corruption(word));
  EXPECT_THAT(word.error().message, HasSubstr("no running replica has an intact copy"));
  EXPECT_EQ(REQUIRE(join_pool(url_).read_file("saved")), "content");

  const ProcessResult repair = run_poolfs({"fsck", "--repair", url_});
  EXPECT_EQ(repair.exit_status, 1);
  EXPECT_THAT(repair.standard_error, HasSubstr("1 pages that are damaged in both copies"));
  EXPECT_THAT(run_poolfs({"status", url_}).standard_output, HasSubstr("1 damaged pages"));
  EXPECT_TRUE(is_corruption(load_word(word_address_)));

  for (Machine* machine : {&second_, &first_}) machine->server.stop_process(SIGTERM);
  run_poolfs_checked({"fsck", "--accept", "--force", first_.path});
  EXPECT_THAT(run_poolfs_checked({"export", first_.path}), HasSubstr("saved"));
}

TEST_F(DamagedPageTest, SumsOfAKilledServerLocateDamage) {
  second_.server.stop_process(SIGKILL);
  REQUIRE(join_pool(url_).write_file("later", "content"));
  first_.server.stop_process(SIGKILL);
  flip_bit(first_, word_address_);
  start_machine(first_);
  start_machine(second_);
  run_poolfs_checked({"promote", url_, "--force"});
  wait_for_redundancy(url_);
  EXPECT_EQ(REQUIRE(load_word(word_address_)), Word{});
  EXPECT_EQ(REQUIRE(join_pool(url_).read_file("later")), "content");
}

TEST_F(DamagedPageTest, RestoredFilesWaitForTheOperatorAcrossRestarts) {
  restart_pair(SIGTERM, "cp -a $1 $1.old");
  wait_for_redundancy(url_);
  restart_pair(SIGTERM, "cp -a $1.old $1");
  for (const int signal_number : {SIGKILL, SIGTERM}) {
    EXPECT_THAT(run_poolfs({"promote", url_}).standard_error, HasSubstr("files were restored"));
    restart_pair(signal_number, "true");
  }
  first_.server.wait_for_message("were restored");
  run_poolfs_checked({"promote", url_, "--force"});
  wait_for_redundancy(url_);
  restart_pair(SIGKILL, "true");
  wait_for_redundancy(url_);
  EXPECT_EQ(REQUIRE(join_pool(url_).read_file("saved")), "content");
}

// The restore erases a promotion, of which the partner's file has no trace.
TEST_F(DamagedPageTest, RestoredFileWaitsBesideAnOutdatedPartner) {
  for (const bool is_sole : {true, false}) {
    SCOPED_TRACE(is_sole ? "the restored file is sole" : "both files ended in one log");
    if (is_sole) {
      stop_servers_around_write();
    } else {
      arbiter_.stop_process(SIGKILL);
      set_peer_partition(true);
      for (Machine* machine : {&second_, &first_}) machine->server.stop_process(SIGTERM);
      set_peer_partition(false);
      start_arbiter();
    }
    ASSERT_NO_FATAL_FAILURE(check_restore_after_promotion(first_));
  }
}

// The sole file lacks the changes that its partner has confirmed after a forced promotion.
TEST_F(DamagedPageTest, SoleFileWaitsBesideARestoredPartner) {
  stop_servers_around_write();
  ASSERT_NO_FATAL_FAILURE(check_restore_after_promotion(second_));
  EXPECT_EQ(REQUIRE(join_pool(url_).read_file("later")), "content");
}

TEST_F(DamagedPageTest, FilesRestoredFromAnEarlierCrashWaitForTheOperator) {
  for (const char* files : {"$name", "$name .$name.sums", "$name .$name.*"}) {
    SCOPED_TRACE(files);
    const auto make_script = [files](const char* command) {
      return fmt::format("cd ${{1%/*}}; name=${{1##*/}}; for file in {}; do {}; done", files,
                         command);
    };
    restart_pair(SIGKILL, make_script("cp -a $file old$file").c_str());
    wait_for_redundancy(url_);
    restart_pair(SIGKILL, make_script("cp -a old$file $file").c_str());
    ASSERT_THAT(run_poolfs({"promote", url_}).standard_error, HasSubstr("files were restored"));
    run_poolfs_checked({"promote", url_, "--force"});
    wait_for_redundancy(url_);
  }
}

TEST_F(DamagedPageTest, FilesRestoredFromAnEarlierReleaseWaitForTheOperator) {
  restart_pair(SIGTERM, "cp $1 $1.old");
  wait_for_redundancy(url_);
  for (Machine* machine : {&second_, &first_}) machine->server.stop_process(SIGTERM);
  for (Machine* machine : {&first_, &second_}) {
    run_shell_checked("mv $1.old $1", {machine->path});
    clear_features(*machine, kPageSumsFeature);
    start_machine(*machine);
  }
  for (const int signal_number : {SIGKILL, SIGTERM}) {
    ASSERT_THAT(run_poolfs({"promote", url_}).standard_error, HasSubstr("files were restored"));
    restart_pair(signal_number, "true");
  }
  run_poolfs_checked({"promote", url_, "--force"});
  wait_for_redundancy(url_);
}

TEST_F(DamagedPageTest, ChangedModeOrLinkCountIsNoRestore) {
  for (const int signal_number : {SIGTERM, SIGKILL}) {
    restart_pair(signal_number, "chmod 600 $1 ${1%/*}/.${1##*/}.*; ln $1 $1.link; rm $1.link");
    wait_for_redundancy(url_);
  }
  EXPECT_EQ(REQUIRE(join_pool(url_).read_file("saved")), "content");
}

TEST_F(DamagedPageTest, DamagedOrTruncatedSumsFileDoesNotAffectAnIntactReplica) {
  for (const char* script : {"shred --exact --iterations=0 --zero $1", "truncate --size=0 $1"}) {
    SCOPED_TRACE(script);
    second_.server.stop_process(SIGTERM);
    run_shell_checked(script, {get_sums_path(first_)});
    EXPECT_EQ(REQUIRE(load_word(word_address_)), Word{});
    start_machine(second_);
    wait_for_redundancy(url_);
    run_poolfs_checked({"fsck", "--repair", url_});

    stop_servers_around_write();
    start_pair();
    EXPECT_EQ(REQUIRE(join_pool(url_).read_file("later")), "content");
  }
}

TEST_F(DamagedPageTest, DamageWithoutASumsFileIsNotPromoted) {
  stop_servers_around_write();
  flip_bit(first_, word_address_);
  const std::filesystem::path moved_path = directory_.get_path() / "moved";
  std::filesystem::rename(get_sums_path(first_), moved_path);
  start_machine(first_);
  start_machine(second_);
  ASSERT_THAT(run_poolfs({"promote", url_, "--force"}).standard_error,
              HasSubstr("no valid sums file locates the damage"));

  first_.server.stop_process(SIGTERM);
  std::filesystem::rename(moved_path, get_sums_path(first_));
  start_machine(first_);
  run_poolfs_checked({"promote", url_, "--force"});
  wait_for_redundancy(url_);
  EXPECT_EQ(REQUIRE(load_word(word_address_)), Word{});
  EXPECT_EQ(REQUIRE(join_pool(url_).read_file("later")), "content");
}

TEST_F(DamagedPageTest, DamagedProcessSlotDoesNotPreventTheNextStart) {
  flip_bit(first_, kProcessSlotsOffset + (kProcessSlotCount - 1) * sizeof(uint32_t));
  stop_servers_around_write();
  start_pair();
  EXPECT_EQ(REQUIRE(join_pool(url_).read_file("later")), "content");
}

}  // namespace
}  // namespace poolfs::test
