// Round trips of each library operation, counted by the server, in a directory that the host has
// used before and without contention.
#include <algorithm>
#include <numeric>

#include "remote/file_system_fixture.h"
#include "support/test_pool.h"

namespace poolfs::test {
namespace {

constexpr size_t kSampleCount = 400;
constexpr size_t kMebibyte = size_t{1} << 20;

class RoundTripTest : public FileSystemFixture {
 protected:
  using Step = std::function<void(const std::string& name)>;

  void SetUp() override {
    create_pool({.size = uint64_t{256} << 20, .max_entries = 100'000, .max_hosts = 4});
    host_ = join_host(server_->get_url());
    other_host_ = join_host(server_->get_url());
    parent_ = REQUIRE(host_.make_directory("d")).inode;
    REQUIRE(other_host_.write_file("d/other", "content"));
    REQUIRE(host_.write_file("d/warm", "content"));
  }

  // The median must meet `limit`. Refilling a reservation or a listing page costs more now and
  // then, which `max_mean_excess` bounds.
  void expect_round_trips(const char* description, uint64_t limit, const Step& prepare,
                          const Step& operation, double max_mean_excess = 0.05) {
    std::vector<uint64_t> counts;
    while (counts.size() < kSampleCount) {
      const std::string name = fmt::format("object{}", next_name_index_++);
      prepare(name);
      counts.push_back(count_round_trips([&] { operation(name); }));
    }
    std::ranges::sort(counts);
    const double mean = std::accumulate(counts.begin(), counts.end(), 0.0) / kSampleCount;
    fmt::print("round trips: {}: median {}, mean {:.2f}, maximum {}\n", description,
               counts[kSampleCount / 2], mean, counts.back());
    EXPECT_GE(counts.front(), 1) << description << " must ask the pool";
    EXPECT_LE(counts[kSampleCount / 2], limit) << description;
    EXPECT_LE(mean, static_cast<double>(limit) + max_mean_excess) << description;
  }

  void create_elsewhere(const std::string& name) {
    REQUIRE(other_host_.write_file("d/" + name, "content"));
  }
  void look_up_missing(const std::string& name) {
    EXPECT_ERRNO(host_->lookup({}, parent_, name), ENOENT);
  }
  void look_up(const std::string& name) {
    inode_ = REQUIRE(host_->lookup({}, parent_, name)).inode;
  }
  void create_and_look_up(const std::string& name) {
    create_elsewhere(name);
    look_up(name);
  }
  File create_file(const std::string& name) {
    return REQUIRE(host_->open_at({}, parent_, name, O_RDWR | O_CREAT | O_EXCL, 0644));
  }

  TestHost host_;
  TestHost other_host_;
  InodeNumber parent_{};
  InodeNumber inode_{};  // Of the last lookup.
  size_t next_name_index_ = 0;
};

// Reservations cover a few operations each.
constexpr double kRefillExcess = 0.75;

TEST_F(RoundTripTest, Lookup) {
  expect_round_trips(
      "lookup miss", 1, [](auto&) {}, [&](auto& name) { look_up_missing(name); });
  expect_round_trips(
      "first lookup", 1, [&](auto& name) { create_elsewhere(name); },
      [&](auto& name) { look_up(name); });
  expect_round_trips(
      "first lookup and stat", 2, [&](auto& name) { create_elsewhere(name); },
      [&](auto& name) {
        look_up(name);
        REQUIRE(host_->get_attributes({}, inode_));
      });
  expect_round_trips(
      "repeated lookup", 1, [&](auto& name) { create_and_look_up(name); },
      [&](auto& name) { look_up(name); });
}

TEST_F(RoundTripTest, StatAndTouch) {
  const Step prepare = [&](auto& name) { create_and_look_up(name); };
  expect_round_trips("stat", 1, prepare,
                     [&](auto&) { REQUIRE(host_->get_attributes({}, inode_)); });
  expect_round_trips("touch", 1, prepare, [&](auto&) {
    REQUIRE(host_->set_attributes({}, inode_, {.access_time = kTimeNow, .modify_time = kTimeNow}));
  });
}

TEST_F(RoundTripTest, OpenAndTouch) {
  std::optional<File> file;
  const Step close_and_look_up = [&](auto& name) {
    file.reset();
    create_and_look_up(name);
  };
  const Step open_file = [&](auto&) { file = REQUIRE(host_->open({}, inode_, O_RDONLY)); };
  expect_round_trips("open", 1, close_and_look_up, open_file);
  expect_round_trips(
      "touch of an open file", 1,
      [&](auto& name) {
        close_and_look_up(name);
        open_file(name);
      },
      [&](auto&) {
        REQUIRE(file->set_attributes({}, {.access_time = kTimeNow, .modify_time = kTimeNow}));
      });
}

TEST_F(RoundTripTest, Read) {
  constexpr size_t kMebibyteCount = 16;
  for (const size_t size : {size_t{100}, size_t{32} << 10, kMebibyte, kMebibyteCount * kMebibyte}) {
    const std::string path = fmt::format("d/{}", size);
    const std::string content = generate_content(size, size);
    REQUIRE(other_host_.write_file(path, content));
    File file = REQUIRE(host_.open(path, O_RDONLY));
    const uint64_t count =
        count_round_trips([&] { EXPECT_TRUE(REQUIRE(read_string(file, 0, size)) == content); });
    fmt::print("round trips: read of {} bytes: {}\n", size, count);
    EXPECT_LE(count, (size + kMebibyte - 1) / kMebibyte) << size;
  }
}

TEST_F(RoundTripTest, Write) {
  std::optional<File> file;
  for (const size_t size : {size_t{4} << 10, size_t{32} << 10}) {
    const std::string content = generate_content(1, size);
    expect_round_trips(
        fmt::format("write of {} bytes", size).c_str(), 1,
        [&](auto& name) { file = create_file(name); },
        [&](auto&) { REQUIRE(write_string(*file, 0, content)); }, kRefillExcess);
  }
}

// With this many hosts, an ordinary refill takes only two blocks more than the write needs.
TEST_F(RoundTripTest, WritesThatExtendALargeFile) {
  host_ = {};
  other_host_ = {};
  server_.reset();
  std::filesystem::remove(directory_.get_path() / "pool");
  create_pool({.size = uint64_t{512} << 20, .max_hosts = 256});
  host_ = join_host(server_->get_url());
  File file = REQUIRE(host_.open("large", O_WRONLY | O_CREAT));
  const std::string content = generate_content(1, 100'000);
  expect_round_trips(
      "append of 100,000 bytes", 1, [](auto&) {},
      [&](auto&) { REQUIRE(append_string(file, content)); }, 0.25);
}

TEST_F(RoundTripTest, ImmutabilityAddsNoneToRename) {
  const auto count_renames = [&](const std::string& directory) {
    uint64_t count = 0;
    for (size_t index = 0; index < kSampleCount; ++index) {
      const std::string name = fmt::format("ab{:062x}", index);
      const InodeNumber parent = REQUIRE(host_.find_inode(directory));
      REQUIRE(host_.write_file(directory + "/temporary", "content"));
      EXPECT_ERRNO(host_->lookup({}, parent, name), ENOENT);
      count +=
          count_round_trips([&] { REQUIRE(host_->rename({}, parent, "temporary", parent, name)); });
    }
    return count;
  };
  REQUIRE(host_.create_cache_tree("cache", {}));
  REQUIRE(host_.make_directory("cache/cas"));
  const uint64_t plain_count = count_renames("d");
  const uint64_t cache_count = count_renames("cache/cas");
  EXPECT_TRUE(REQUIRE(host_.get_attributes(fmt::format("cache/cas/ab{:062x}", 0))).is_immutable);
  fmt::print("round trips of {} renames: {}, and {} in a cache tree\n", kSampleCount, plain_count,
             cache_count);
  EXPECT_LE(cache_count, plain_count + kSampleCount / 20);
}

TEST_F(RoundTripTest, CreateUnlinkAndRename) {
  std::optional<File> file;
  expect_round_trips(
      "create", 1,
      [&](auto& name) {
        file.reset();
        look_up_missing(name);
      },
      [&](auto& name) { file = create_file(name); }, kRefillExcess);
  expect_round_trips(
      "unlink", 2, [&](auto& name) { create_and_look_up(name); },
      [&](auto& name) { REQUIRE(host_->unlink({}, parent_, name)); }, kRefillExcess);
  for (const bool has_target : {false, true}) {
    expect_round_trips(
        has_target ? "replacing rename" : "rename", 2,
        [&](auto& name) {
          create_file(name + ".tmp");
          look_up(name + ".tmp");
          has_target ? create_and_look_up(name) : look_up_missing(name);
        },
        [&](auto& name) { REQUIRE(host_->rename({}, parent_, name + ".tmp", parent_, name)); },
        kRefillExcess);
  }
}

TEST_F(RoundTripTest, CreateAndRenameWithoutALookup) {
  std::optional<File> file;
  expect_round_trips(
      "exclusive create", 1, [&](auto&) { file.reset(); },
      [&](auto& name) { file = create_file(name); }, kRefillExcess);
  expect_round_trips(
      "rename to a new name", 1, [&](auto& name) { create_file(name + ".tmp"); },
      [&](auto& name) { REQUIRE(host_->rename({}, parent_, name + ".tmp", parent_, name)); }, 0.25);
}

TEST_F(RoundTripTest, RepeatedReadFetchesNoContentUntilTheEntryChanges) {
  REQUIRE(host_->create_cache_tree({}, parent_, {.is_independent = true}));
  std::string content;
  const auto publish_entry = [&](uint64_t seed) {
    content = generate_content(seed, 30'000);
    REQUIRE(other_host_.write_file("d/tmp", content));
    REQUIRE(other_host_.rename("d/tmp", "d/entry"));
  };
  std::string buffer(30'000, '\0');
  const auto read_entry = [&] {
    return host_->read_file({}, "d/entry", std::as_writable_bytes(std::span(buffer)));
  };
  const auto count_read_operations = [&] {
    const uint64_t initial_count = server_->get_statistics().operation_count;
    REQUIRE(read_entry());
    EXPECT_TRUE(buffer == content);
    return server_->get_statistics().operation_count - initial_count;
  };
  for (uint64_t seed = 1; seed <= 3; ++seed) {
    publish_entry(seed);
    count_read_operations();
    // A read can also commit the use, which the minimum and the wait exclude.
    const uint64_t lookup_count =
        std::min({count_read_operations(), count_read_operations(), count_read_operations()});
    EXPECT_TRUE(wait_until([&] { return 2 * count_read_operations() < lookup_count; }));
  }
  REQUIRE(other_host_.unlink("d/entry"));
  EXPECT_ERRNO(read_entry(), ENOENT);
  EXPECT_EQ(count_round_trips([&] { EXPECT_ERRNO(read_entry(), ENOENT); }), 1);
}

TEST_F(RoundTripTest, PublicationAtAPath) {
  REQUIRE(host_->create_cache_tree({}, parent_, {.is_independent = true}));
  const Step publish = [&](auto& name) {
    REQUIRE(host_->publish_entry({}, kRootInode, "d/" + name, std::as_bytes(std::span(name)), {}));
  };
  expect_round_trips(
      "publication of a new name", 1, [](auto&) {}, publish, kRefillExcess);
  expect_round_trips(
      "publication after a miss", 1, [&](auto& name) { look_up_missing(name); }, publish,
      kRefillExcess);
  expect_round_trips(
      "replacement", 2, [&](auto& name) { create_elsewhere(name); }, publish, kRefillExcess);
}

TEST_F(RoundTripTest, WholePaths) {
  REQUIRE(host_->create_cache_tree({}, parent_, {.is_independent = true}));
  for (const char* path : {"d/a", "d/a/b", "d/a/b/c"}) REQUIRE(host_.make_directory(path));
  const std::string content = generate_content(1, 30'000);
  const Step publish = [&](auto& name) {
    REQUIRE(other_host_.write_file("d/tmp", content));
    REQUIRE(other_host_.rename("d/tmp", "d/a/b/c/" + name));
  };
  const Step read_file = [&](auto& name) {
    std::string buffer(content.size() + 1, '\0');
    buffer.resize(REQUIRE(host_->read_file({}, "d/a/b/c/" + name,
                                           std::as_writable_bytes(std::span(buffer)), true))
                      .read_size);
    EXPECT_TRUE(buffer == content);
  };
  std::optional<File> file;
  const auto resolve_path = [&](const std::string& name, PathPurpose purpose) {
    const std::string path = "d/a/b/c/" + name;
    ResolvedPaths result = REQUIRE(host_->resolve_paths({}, {kRootInode, {&path, 1}, purpose}));
    EXPECT_EQ(REQUIRE(result.steps.at(4).attributes).size, content.size());
    file = std::move(result.file);
    return result.steps.back().parent;
  };
  const Step fetch_file = [&](auto& name) {
    resolve_path(name, PathPurpose::kRead);
    EXPECT_TRUE(REQUIRE(read_string(file.value(), 0, 2 * content.size())) == content);
    REQUIRE(file->set_attributes({}, {.access_time = kTimeNow, .modify_time = kTimeNow}));
    file->defer_release();
    file.reset();
  };
  expect_round_trips("first read_file", 1, publish, read_file);
  expect_round_trips("first stat of a path", 1, publish,
                     [&](auto& name) { resolve_path(name, PathPurpose::kStat); });
  expect_round_trips("first fetch", 3, publish, fetch_file);
  expect_round_trips(
      "repeated fetch", 2,
      [&](auto& name) {
        publish(name);
        read_file(name);
      },
      fetch_file);
  expect_round_trips(
      "unlink of a path", 2, publish,
      [&](auto& name) {
        REQUIRE(host_->unlink({}, resolve_path(name, PathPurpose::kRemove), name));
      },
      kRefillExcess);
}

TEST_F(RoundTripTest, ListingOfTenThousandEntries) {
  constexpr size_t kEntryCount = 10'000;
  const TestHost mapped_host = join_mapped_host();
  for (size_t index = 2; index < kEntryCount; ++index) {
    REQUIRE(mapped_host->make_node({}, parent_, fmt::format("{:040}", index), S_IFREG | 0644));
  }
  const uint64_t count = count_round_trips(
      [&] { EXPECT_EQ(REQUIRE(host_->list_directory({}, parent_)).entries.size(), kEntryCount); });
  fmt::print("round trips: listing of {} entries: {}\n", kEntryCount, count);
  EXPECT_LE(count, 20);
}

class FullPoolRoundTripTest : public RoundTripTest {
 protected:
  void SetUp() override {
    RoundTripTest::SetUp();
    file_ = create_file("written");
    filler_ = join_mapped_host();
  }

  void fill_data_heap() {
    REQUIRE(host_->reclaim_space());
    File file = REQUIRE(filler_.open("large", O_WRONLY | O_CREAT));
    for (const size_t size : {kMebibyte, size_t{kBlockSize}}) {
      const std::string content(size, 'x');
      while (append_string(file, content)) {
      }
    }
  }

  uint64_t count_write_round_trips(int expected_errno) {
    const std::string content = generate_content(1, 8 * kBlockSize);
    const uint64_t count = count_round_trips(
        [&] { EXPECT_EQ(get_errno(write_string(*file_, 0, content)), expected_errno); });
    fmt::print("round trips: write to a full pool with errno {}: {}\n", expected_errno, count);
    return count;
  }

  TestHost filler_;
  std::optional<File> file_;
};

TEST_F(FullPoolRoundTripTest, Refusal) {
  fill_data_heap();
  EXPECT_LE(count_write_round_trips(ENOSPC), 18);
  EXPECT_LE(count_write_round_trips(ENOSPC), 5);
}

TEST_F(FullPoolRoundTripTest, WriteFreesFewOfManyOrphans) {
  constexpr int kOrphanCount = 2400;
  REQUIRE(filler_.make_directory("orphans"));
  for (int index = 0; index < kOrphanCount; ++index) {
    REQUIRE(
        filler_.write_file(fmt::format("orphans/{}", index), generate_content(1, 2 * kBlockSize)));
  }
  fill_data_heap();
  REQUIRE(filler_.clear_directory("orphans"));
  EXPECT_LE(count_write_round_trips(0), 45);

  const uint64_t count = count_round_trips([&] { REQUIRE(host_->reclaim_space()); });
  fmt::print("round trips: reclamation of {} orphans: {}\n", kOrphanCount, count);
  EXPECT_LE(count, kOrphanCount / 3);
  EXPECT_EQ(host_->get_counter(Counter::kReclaimedInodes), kOrphanCount);
  expect_consistent_pool();
}

TEST_F(FullPoolRoundTripTest, WriteFreesPartOfLargeOrphan) {
  fill_data_heap();
  REQUIRE(filler_.unlink("large"));
  EXPECT_LE(count_write_round_trips(0), 30);
  EXPECT_EQ(host_->get_counter(Counter::kReclaimedInodes), 0);
  expect_consistent_pool();
}

}  // namespace
}  // namespace poolfs::test
