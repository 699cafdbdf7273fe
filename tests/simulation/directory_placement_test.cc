// Which directories are distributed, and how many partitions an operation sends requests to.
#include <fcntl.h>
#include <fmt/format.h>
#include <gmock/gmock.h>

#include <set>

#include "admin/admin.h"
#include "format/checksums.h"
#include "fs/cache_store/cache_store.h"
#include "fs/directory/names.h"
#include "fs/directory/placement.h"
#include "fs/inode/inode.h"
#include "fs/mount_support.h"
#include "fs/reclaim/reclaim.h"
#include "fs/transfer_support.h"
#include "simulation/cluster/cluster.h"
#include "support/result_assertions.h"

namespace poolfs::simulation {
namespace {

constexpr uint32_t kPartitionCount = 8;

class DirectoryPlacementTest : public testing::Test {
 protected:
  explicit DirectoryPlacementTest(uint32_t partition_count = kPartitionCount,
                                  uint32_t size_factor = 1)
      : cluster_({.simulator = {.is_remote = true},
                  .format = {.max_hosts = 3,
                             .partition_count = partition_count,
                             .workers_per_host = 2,
                             .hazard_slots_per_host = 16,
                             .removal_log_capacity = 16,
                             .bucket_count = size_factor * 2048 / partition_count,
                             .record_count = size_factor * 16384 / partition_count,
                             .word_line_count = size_factor * 8192 / partition_count,
                             .listing_page_count = 4096 / partition_count,
                             .data_block_count = size_factor * 4096 / partition_count},
                  .should_poison = false}) {
    for (Host& host : cluster_.get_hosts()) REQUIRE(cluster_.join_host(host));
  }
  ~DirectoryPlacementTest() override {
    EXPECT_EQ(find_errors(), "");
    EXPECT_EQ(cluster_.get_failure(), std::nullopt);
  }

  std::string find_errors() {
    Process& controller = cluster_.get_simulator().get_controller();
    const CheckReport report = REQUIRE(check_pool(controller.get_pool(), controller));
    EXPECT_TRUE(report.is_exact);
    return fmt::to_string(fmt::join(report.errors, "\n"));
  }
  // Returns the record in the pool's memory.
  std::span<std::byte> find_record(const EntryKey& key) {
    const RecordReference reference =
        REQUIRE(TransferSupport::get_volume(get_writer())
                    .run({}, Access::kRead,
                         [&](Context& context) { return find_entry(context.txn, key); }))
            .reference;
    return cluster_.get_simulator().get_memory().subspan(
        to_integer(REQUIRE(reference.locate(cluster_.get_layout()))), reference.get_size());
  }
  void repair_damage() {
    Process& controller = cluster_.get_simulator().get_controller();
    EXPECT_FALSE(REQUIRE(repair_pool(controller.get_pool(), controller)).empty());
  }

  FileSystem& get_writer() const { return *writer_host_.file_system; }
  FileSystem& get_client() const { return *client_host_.file_system; }

  InodeNumber make_directory(InodeNumber parent, std::string_view name) const {
    return REQUIRE(get_writer().make_directory({}, parent, name, 0777)).inode;
  }
  InodeNumber make_tree(std::string_view name) const {
    const InodeNumber tree = make_directory(kRootInode, name);
    REQUIRE(get_writer().create_cache_tree({}, tree));
    return tree;
  }
  Inode load_home_copy(InodeNumber number) const {
    return REQUIRE(
        TransferSupport::get_volume(get_writer()).run({}, Access::kRead, [&](Context& context) {
          return load_inode(context, number);
        }));
  }
  bool is_distributed(InodeNumber directory) const {
    return load_home_copy(directory).is_distributed();
  }

  // Returns the partitions that receive a request during `action`.
  std::set<uint32_t> find_used_partitions(const std::function<void()>& action) {
    const auto servers = cluster_.get_simulator().get_servers();
    std::vector<uint64_t> initial_counts;
    for (const SimulatedServer& server : servers)
      initial_counts.push_back(server.get_request_count());
    action();
    std::set<uint32_t> partitions;
    for (uint32_t index = 0; index < servers.size(); ++index) {
      if (servers[index].get_request_count() != initial_counts[index]) partitions.insert(index);
    }
    return partitions;
  }

  // Runs each of `actions` for many keys, after a first pass that warms the client's caches.
  // Returns the partitions of all calls.
  std::set<uint32_t> expect_one_partition_each(
      const std::vector<std::pair<const char*, std::function<void(const std::string&)>>>& actions) {
    constexpr int kKeyCount = 64;
    std::set<uint32_t> all_partitions;
    for (int index = -kKeyCount; index < kKeyCount; ++index) {
      const std::string key = fmt::format("{:064x}", index + kKeyCount);
      for (const auto& [name, action] : actions) {
        const std::set<uint32_t> partitions = find_used_partitions(std::bind(action, key));
        if (index < 0) continue;
        EXPECT_EQ(partitions.size(), 1) << name << " of " << key;
        all_partitions.insert(partitions.begin(), partitions.end());
      }
    }
    return all_partitions;
  }

  std::set<uint32_t> run_http_requests(const std::string& directory_name) {
    const CacheStore store(get_client());
    const auto get_object = [&](const std::string& key) {
      return store.open_object({}, fmt::format("/cache/{}/{}", directory_name, key));
    };
    const auto put_object = [&](const std::string& key, bool has_parts) {
      Upload upload = store.begin_upload(
          {}, REQUIRE(ObjectPath::create({"cache", directory_name, key})), {.size = key.size()});
      const auto content = std::as_bytes(std::span(key));
      if (has_parts) REQUIRE(upload.write_part(content));
      REQUIRE(upload.commit_object(has_parts ? content.first(0) : content));
    };
    return expect_one_partition_each({
        {"miss", [&](const auto& key) { EXPECT_FALSE(get_object(key)); }},
        {"PUT", [&](const auto& key) { put_object(key, false); }},
        {"hit",
         [&](const auto& key) { EXPECT_EQ(REQUIRE(get_object(key)).get_size(), key.size()); }},
        {"replacing PUT", [&](const auto& key) { put_object(key, false); }},
        {"PUT in parts", [&](const auto& key) { put_object(key, true); }},
        {"DELETE",
         [&](const auto& key) {
           REQUIRE(get_client().unlink_entry({}, kRootInode,
                                             fmt::format("cache/{}/{}", directory_name, key)));
         }},
    });
  }

  std::set<uint32_t> run_mount_requests(InodeNumber directory) {
    FileSystem& client = get_client();
    std::optional<File> file;
    const auto open_file = [&](const std::string& name, int flags) {
      file = REQUIRE(client.open_at({}, directory, name, flags, 0644));
    };
    std::array<std::byte, 64> buffer{};
    return expect_one_partition_each({
        {"missing lookup",
         [&](const auto& key) { EXPECT_FALSE(client.lookup({}, directory, key)); }},
        {"create", [&](const auto& key) { open_file(key + ".1.tmp", O_RDWR | O_CREAT | O_EXCL); }},
        {"write", [&](const auto&) { REQUIRE(file->write({}, 0, buffer)); }},
        {"close", [&](const auto&) { file.reset(); }},
        {"rename",
         [&](const auto& key) {
           REQUIRE(client.rename({}, directory, key + ".1.tmp", directory, key));
         }},
        {"lookup", [&](const auto& key) { REQUIRE(client.lookup({}, directory, key)); }},
        {"open and read",
         [&](const auto& key) {
           open_file(key, O_RDONLY);
           EXPECT_EQ(REQUIRE(file->read({}, 0, buffer)), buffer.size());
           file.reset();
         }},
        {"unlink", [&](const auto& key) { REQUIRE(client.unlink({}, directory, key)); }},
    });
  }

  Cluster cluster_;
  Host& writer_host_ = cluster_.add_host();
  Host& client_host_ = cluster_.add_host();
};

TEST_F(DirectoryPlacementTest, RequestsInADistributedDirectoryUseOnePartitionEach) {
  const InodeNumber directory = make_directory(make_tree("cache"), "cas");
  EXPECT_EQ(run_http_requests("cas").size(), kPartitionCount);
  EXPECT_EQ(run_mount_requests(directory).size(), kPartitionCount);
}

// New files would leave a partition that is half full.
class LargePlacementTest : public DirectoryPlacementTest {
 protected:
  LargePlacementTest() : DirectoryPlacementTest(kPartitionCount, /*size_factor=*/4) {}
};

TEST_F(LargePlacementTest, RequestsInALocalDirectoryUseItsPartition) {
  const InodeNumber tree = make_tree("cache");
  InodeNumber directory{};
  for (int index = 0; index <= 0x10; ++index)
    directory = make_directory(tree, fmt::format("{:02x}", index));
  ASSERT_FALSE(is_distributed(directory));
  const std::set partitions = {to_integer(load_home_copy(directory).get_partition())};
  EXPECT_EQ(run_http_requests("10"), partitions);
  EXPECT_EQ(run_mount_requests(directory), partitions);
}

// The kernel looks up each directory of a path, for every file.
TEST_F(DirectoryPlacementTest, LookupsOfADistributedDirectoryUseAllPartitionsInTurn) {
  const InodeNumber tree = make_tree("cache");
  const auto look_up_tree = [&](const std::string&) {
    EXPECT_EQ(REQUIRE(get_client().lookup({}, kRootInode, "cache")).inode, tree);
  };
  EXPECT_EQ(expect_one_partition_each({{"lookup", look_up_tree}}).size(), kPartitionCount);
}

TEST_F(DirectoryPlacementTest, SixteenOfAFanOutAreDistributedAndTheRestAreSpreadEvenly) {
  const InodeNumber tree = make_tree("cache");
  std::array<int, kPartitionCount> local_counts{};
  for (int index = 0; index < 256; ++index) {
    const Inode directory = load_home_copy(make_directory(tree, fmt::format("{:02x}", index)));
    EXPECT_EQ(directory.is_distributed(), index < 16) << index;
    if (!directory.is_distributed()) ++local_counts[to_integer(directory.get_partition())];
  }
  EXPECT_EQ(std::ranges::count(local_counts, 240 / kPartitionCount), kPartitionCount);
  EXPECT_EQ(REQUIRE(get_client().get_attributes({}, tree)).link_count, 2 + 256);
  EXPECT_EQ(REQUIRE(get_client().list_directory({}, tree)).entries.size(), 256);
}

TEST_F(DirectoryPlacementTest, OnlyTheTopLevelsOfATreeAreDistributed) {
  EXPECT_TRUE(is_distributed(kRootInode));
  EXPECT_FALSE(is_distributed(make_directory(kRootInode, "source")));
  InodeNumber directory = make_tree("cache");
  EXPECT_FALSE(is_distributed(make_directory(directory, std::string(64, 'a'))));
  for (int depth = 0; depth <= 4; ++depth) {
    EXPECT_EQ(is_distributed(directory), depth <= 3) << depth;
    directory = make_directory(directory, "d");
  }
}

TEST_F(DirectoryPlacementTest, TreeCreationDistributesTheSmallDirectoriesOfItsPath) {
  const InodeNumber large = make_directory(kRootInode, "large");
  for (int index = 0; index < 16; ++index) make_directory(large, fmt::format("user{}", index));
  const InodeNumber team = make_directory(large, "team");
  const InodeNumber tree = make_directory(team, "cache");
  const InodeNumber hot = make_directory(tree, "cas");
  for (int index = 0; index < 16; ++index)
    REQUIRE(get_writer().make_node({}, hot, fmt::format("file{}", index), S_IFREG));
  const Attributes before = REQUIRE(get_client().get_attributes({}, tree));

  REQUIRE(get_writer().create_cache_tree({}, tree));
  EXPECT_FALSE(is_distributed(large));
  EXPECT_TRUE(REQUIRE(MountSupport::needs_fixed_partition(get_client(), {}, tree)));
  EXPECT_FALSE(REQUIRE(MountSupport::needs_fixed_partition(get_client(), {}, make_tree("other"))));
  for (const InodeNumber directory : {team, tree, hot}) EXPECT_TRUE(is_distributed(directory));
  const Attributes after = REQUIRE(get_client().get_attributes({}, tree));
  EXPECT_EQ(
      std::tie(after.serial_number, after.link_count, after.modify_time, after.change_time),
      std::tie(before.serial_number, before.link_count, before.modify_time, before.change_time));
  EXPECT_EQ(REQUIRE(get_client().list_directory({}, hot)).entries.size(), 16);
  for (int index = 0; index < 16; ++index)
    EXPECT_OK(get_client().lookup_path({}, fmt::format("large/team/cache/cas/file{}", index)));
  EXPECT_EQ(REQUIRE(get_client().get_cache_trees({})).at(0).file_count, 16);
}

TEST_F(DirectoryPlacementTest, LocalSubdirectoriesLeaveOnlyAFullerPartition) {
  const InodeNumber source = make_directory(kRootInode, "source");
  const PartitionIndex partition = load_home_copy(source).get_partition();
  for (int index = 0; index < 8; ++index)
    EXPECT_EQ(load_home_copy(make_directory(source, fmt::format("empty{}", index))).get_partition(),
              partition);
  const std::vector<std::byte> content(16 * kBlockSize);
  const uint64_t block_count = cluster_.get_layout().get_capacity(Heap::kData) * 4 / 5;
  PartitionSet partitions;
  for (uint64_t index = 0; index < block_count / 16; ++index) {
    const InodeNumber directory = make_directory(source, std::to_string(index));
    ASSERT_OK(get_writer().publish_file({}, directory, "file", 0644, content));
    partitions.insert(load_home_copy(directory).get_partition());
    // Before any partition is half full.
    if (index == block_count / 16 / 4) {
      EXPECT_EQ(partitions.size(), kPartitionCount);
    }
  }
}

TEST_F(DirectoryPlacementTest, LongNameSurvivesRenames) {
  const InodeNumber tree = make_tree("cache");
  std::string name = "cache";
  for (const std::string& new_name : {std::string(kMaxNameLength, 'x'), std::string("short")}) {
    EXPECT_EQ(REQUIRE(get_client().lookup({}, kRootInode, name)).inode, tree);
    REQUIRE(get_writer().rename({}, kRootInode, name, kRootInode, new_name));
    EXPECT_FALSE(get_client().lookup({}, kRootInode, std::exchange(name, new_name)));
  }
  EXPECT_EQ(REQUIRE(get_client().lookup({}, kRootInode, name)).inode, tree);
}

TEST_F(DirectoryPlacementTest, TableScanFindsADistributedDirectoryOnce) {
  make_tree("cache");
  const InodeQuery query{.bucket_count = InodeVersionPage::kMaxBucketCount};
  size_t directory_count = 0;
  for (InodeQuery page = query;
       page.first_bucket < cluster_.get_layout().get_geometry().bucket_count;
       page.first_bucket += page.bucket_count) {
    directory_count += REQUIRE(get_client().list_inode_versions({}, kRootInode, page)).count;
  }
  EXPECT_EQ(directory_count, 2);
}

// Another host may reclaim a queued orphan, and any record may then reuse its slot.
TEST_F(DirectoryPlacementTest, ReclamationIgnoresAQueuedSlotThatHoldsAFurtherCopy) {
  const InodeNumber tree = make_tree("cache");
  const InodeNumber directory = make_directory(tree, "cas");
  const PartitionIndex other_partition{(to_integer(load_home_copy(directory).get_partition()) + 1) %
                                       kPartitionCount};
  Volume& volume = TransferSupport::get_volume(get_client());
  const TableEntry copy = REQUIRE(volume.run({}, Access::kRead, [&](Context& context) {
    return find_entry(context.txn, {RecordKind::kInode, directory, {}, other_partition});
  }));
  REQUIRE(get_writer().remove_directory({}, tree, "cas"));
  volume.get_orphans().push(copy.slot);
  REQUIRE(reclaim_own_orphans(volume, {}, {}));
  EXPECT_EQ(find_errors(), "");
}

TEST_F(DirectoryPlacementTest, FsckFindsACopyThatDiffers) {
  const InodeNumber tree = make_tree("cache");
  for (const PartitionIndex partition : cluster_.get_layout().get_partitions()) {
    const std::span<std::byte> record = find_record({RecordKind::kInode, tree, {}, partition});
    for (const size_t offset :
         {offsetof(InodeRecord, uid),
          sizeof(InodeRecord) + offsetof(DirectoryCopyHeader, barrier_count)}) {
      const auto flip_bit = [&] {
        record[offset] ^= std::byte{1};
        set_record_checksum(cluster_.get_layout(), record);
      };
      flip_bit();
      EXPECT_THAT(find_errors(), testing::HasSubstr("its copies differ"));
      flip_bit();
    }
  }
}

TEST_F(DirectoryPlacementTest, RepairCorrectsACopyAndDropsDamagedNamesInEveryPartition) {
  const InodeNumber tree = make_tree("cache");
  const Layout& layout = cluster_.get_layout();
  REQUIRE(get_writer().make_node({}, tree, "intact", S_IFREG));
  for (uint32_t index = 0; index < kPartitionCount; ++index) {
    const std::string name = fmt::format("{:02x}", index);
    REQUIRE(get_writer().make_node({}, tree, name, S_IFREG));
    const PartitionIndex partition = hash_name_to_partition(layout, tree, name);
    const std::span<std::byte> name_record =
        find_record({RecordKind::kName, tree, name, partition});
    find_record({RecordKind::kInode, tree, {}, partition})[offsetof(InodeRecord, uid)] ^=
        std::byte{1};
    std::ranges::fill(name_record, std::byte{0x55});
    EXPECT_NE(find_errors(), "");
    repair_damage();
    EXPECT_EQ(find_errors(), "");
  }
  EXPECT_EQ(REQUIRE(get_client().list_directory({}, tree)).entries.size(), 1);
}

class WidePlacementTest : public DirectoryPlacementTest {
 protected:
  WidePlacementTest() : DirectoryPlacementTest(kMaxPartitionCount) {}
};

// The barrier takes several commits here. An unlink writes no bucket version, so only its shard
// makes it conflict.
TEST_F(WidePlacementTest, UnlinkThatHasCheckedTheOldModeFailsAfterChmod) {
  const InodeNumber tree = make_tree("cache");
  Process& process = client_host_.process;
  for (int index = 0; index < 16; ++index) {
    const std::string name = fmt::format("{:02x}", index);
    REQUIRE(get_writer().set_attributes({}, tree, {.mode = 0777}));
    // The first unlink fills the client's caches, so that the first attempt of the second commits.
    REQUIRE(get_client().make_node({}, tree, name, S_IFREG));
    REQUIRE(get_client().unlink({}, tree, name));
    REQUIRE(get_client().make_node({}, tree, name, S_IFREG));
    Result<void> result;
    process.call_before_access(
        0, [&] { process.pause(); }, AccessFilter::kAfterComparison);
    process.spawn_fiber([&] { result = get_client().unlink({.uid = 7, .gid = 7}, tree, name); });
    cluster_.run_fibers();
    ASSERT_TRUE(process.is_paused());
    REQUIRE(get_writer().set_attributes({}, tree, {.mode = 0755}));
    EXPECT_OK(get_writer().lookup({}, tree, name));
    process.resume();
    cluster_.run_fibers();
    EXPECT_FALSE(result) << name;
  }
}

}  // namespace
}  // namespace poolfs::simulation
