#include <gmock/gmock.h>
#include <sys/sysmacros.h>

#include <thread>

#include "pool/pool.h"
#include "poolfs/restorer.h"
#include "support/result_assertions.h"
#include "support/test_cluster.h"
#include "support/test_pool.h"

namespace poolfs::test {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

constexpr size_t kMebibyte = size_t{1} << 20;

// Returns everything that an import restores, for `path` and each name below it.
std::string describe_tree(const TestHost& host, const std::string& path = ".") {
  Attributes file = REQUIRE(host.get_attributes(path));
  // Reading a symbolic link is an access and a use.
  if (S_ISLNK(file.mode)) file.access_time = file.last_use_time = 0;
  std::string text = fmt::format(
      "{} {:o} {}:{} links={} device={} times={},{},{} flags={},{},{},{},{}\n", path, file.mode,
      file.uid, file.gid, file.link_count, file.device, file.access_time, file.modify_time,
      file.last_use_time, file.is_pinned, file.is_immutable, file.is_independent,
      file.cache_tree != 0, file.publish_directory != InodeNumber{});
  for (const std::string& name : REQUIRE(host->list_extended_attributes({}, file.inode))) {
    text +=
        fmt::format("{}={}\n", name, REQUIRE(host->get_extended_attribute({}, file.inode, name)));
  }
  if (!S_ISDIR(file.mode))
    text += fmt::format("{} {} {}\n", file.origin.birth_time, file.origin.uid, file.origin.host_id);
  if (S_ISLNK(file.mode)) text += REQUIRE(host.read_symlink(path)) + '\n';
  if (S_ISREG(file.mode)) {
    File handle = REQUIRE(host.open(path, O_RDONLY | O_NOATIME));
    text += fmt::format("{}\n", std::hash<std::string>()(REQUIRE(read_to_end(handle))));
  }
  if (!S_ISDIR(file.mode)) return text;
  for (const CacheTreeStatus& tree : REQUIRE(host->get_cache_trees({}))) {
    if (tree.root == file.inode) text += fmt::format("tree {} {}\n", tree.label, tree.max_size);
  }
  for (const std::string& name : REQUIRE(host.list_names(path))) {
    text += describe_tree(host, fmt::format("{}/{}", path, name));
  }
  return text;
}

class TransferTest : public testing::TestWithParam<Backend> {
 protected:
  // In `script`, $1 is poolfs, $2 the pool and $3 the stream's file.
  ProcessResult run_script(const std::string& script, const TestPool& pool) const {
    return run_shell(script, {get_poolfs_binary(), pool.open()->get_location(), stream_path_});
  }

  void export_stream(const TestPool& pool, const std::string& options = "") const {
    const ProcessResult result = run_script(R"("$1" export "$2" > "$3" )" + options, pool);
    ASSERT_EQ(result.exit_status, 0) << result.standard_error;
  }

  // Returns the error output of a failure, or "success".
  std::string import_stream(const TestPool& pool) const {
    const ProcessResult result = run_script(R"("$1" import "$2" < "$3")", pool);
    return result.exit_status == 0 ? "success" : result.standard_error;
  }

  TemporaryDirectory directory_;
  std::filesystem::path stream_path_ = directory_.get_path() / "pool.tar";
  TestPool source_{GetParam(), {}};
  TestPool target_{GetParam(), {.size = 64 * kMebibyte}};
  TestHost host_ = source_.join_mapped_host();
};

TEST_P(TransferTest, RestoresFilesAndCacheTreesAndCanBeRepeated) {
  const std::string binary_name = "e\xcc\x81\xff\n" + std::string(200, 'x');
  REQUIRE(host_.write_file(binary_name, ""));
  REQUIRE(host_.write_file("large", generate_content(1, 3 * kMebibyte + 1)));
  REQUIRE(host_.set_attributes("large", {.mode = 04751,
                                         .uid = 4'000'000'000,
                                         .gid = 7,
                                         .size = 17 * kMebibyte,
                                         .access_time = 1,
                                         .modify_time = -1'500'000'001}));
  REQUIRE(host_.make_symlink("symlink", binary_name));
  REQUIRE(host_.link("symlink", "symlink2"));
  REQUIRE(host_.make_node("fifo", S_IFIFO | 0640));
  REQUIRE(host_.make_node("device", S_IFCHR | 0600, makedev(1, 3)));
  REQUIRE(host_.create_cache_tree("cache", {.max_size = 8 * kMebibyte, .label = "label"}));
  REQUIRE(host_->publish_entry({}, kRootInode, "cache/entry", std::as_bytes(std::span("data"))));
  REQUIRE(host_.link("cache/entry", "link"));
  REQUIRE(host_.write_file("cache/mutable", "text"));
  REQUIRE(host_.create_cache_tree("cache/independent"));
  REQUIRE(host_.make_directory("cache/moved", 01777));
  REQUIRE(host_.rename("cache/moved", "cache/independent/moved"));
  REQUIRE(host_.create_cache_tree("nested", {}));
  REQUIRE(host_.rename("nested", "cache/independent/nested"));
  REQUIRE(host_.pin_directory("cache"));
  for (const char* path : {"", "large", "symlink", "cache", "cache/mutable"}) {
    const InodeNumber inode = REQUIRE(host_.find_inode(path));
    REQUIRE(host_->set_extended_attribute({}, inode, "trusted.=%\xff", generate_content(2, 300)));
    REQUIRE(host_->set_extended_attribute({}, inode, "security.empty", ""));
  }
  export_stream(source_);
  const std::string expected = describe_tree(host_);

  for (int repetition = 0; repetition < 2; ++repetition) {
    ASSERT_EQ(import_stream(target_), "success");
    EXPECT_EQ(describe_tree(target_.join_mapped_host()), expected);
    target_.check_exactly();
  }
  EXPECT_EQ(run_shell_checked(R"(tar -xOf "$1" ./cache/mutable)", {stream_path_}), "text");
}

TEST_P(TransferTest, KeepsTheLastUseInBothPools) {
  {
    const auto restorer = REQUIRE(Restorer::join(source_.open_mapped()));
    const Attributes attributes{.mode = 0777, .last_use_time = 5};
    REQUIRE(
        restorer->create_file(kRootInode, "file", attributes, std::as_bytes(std::span("data"))));
    const InodeNumber symlink = REQUIRE(host_.make_symlink("symlink", "file")).inode;
    REQUIRE(restorer->set_node_attributes(symlink, attributes));
  }
  export_stream(source_);
  EXPECT_EQ(REQUIRE(host_.get_attributes("file")).last_use_time, 5);
  ASSERT_EQ(import_stream(target_), "success");
  const TestHost target = target_.join_mapped_host();
  EXPECT_EQ(REQUIRE(target.get_attributes("file")).last_use_time, 5);
  EXPECT_EQ(REQUIRE(target.get_attributes("symlink")).last_use_time, 5);
}

// The writer increments the first counter and then the last one, so in every version the first is
// equal to the last or one above it.
TEST_P(TransferTest, ExportsOneVersionOfAFileThatChanges) {
  const std::map<std::string, size_t> last_offsets{{"small", 8192}, {"large", 3 * kMebibyte}};
  const auto write_counters = [&](int counter) {
    for (const auto& [name, last_offset] : last_offsets) {
      File file = REQUIRE(host_.open(name, O_WRONLY | O_CREAT));
      REQUIRE(write_string(file, 0, fmt::format("{:09}", counter)));
      REQUIRE(write_string(file, last_offset, fmt::format("{:09}", counter)));
    }
    REQUIRE(counter % 2 == 0 ? host_.write_file("temporary", "") : host_.unlink("temporary"));
  };
  write_counters(0);
  std::jthread writer([&](const std::stop_token& stop_token) {
    for (int counter = 1; counter < 4000 && !stop_token.stop_requested(); ++counter) {
      write_counters(counter);
      std::this_thread::sleep_for(std::chrono::microseconds(100));
    }
  });
  const ProcessResult result = run_script(R"("$1" export "$2" > "$3")", source_);
  writer = {};

  ASSERT_EQ(import_stream(target_), "success");
  const TestHost target = target_.join_mapped_host();
  for (const auto& [name, last_offset] : last_offsets) {
    if (name == "large" && result.exit_status != 0) {
      EXPECT_THAT(result.standard_error, HasSubstr("omitted ./large"));
      EXPECT_ERRNO(target.find_inode(name), ENOENT);
      continue;
    }
    const std::string content = REQUIRE(target.read_file(name));
    EXPECT_THAT(std::stoi(content) - std::stoi(content.substr(last_offset)), testing::AnyOf(0, 1));
  }
}

TEST_P(TransferTest, RefusesTruncatedAndDamagedStreams) {
  const std::string content = generate_content(1, 10'000);
  REQUIRE(host_.write_file("file", content));
  export_stream(source_);
  const std::string stream = read_file(stream_path_);
  const size_t content_offset = stream.find(content);
  const auto flip_bit = [&](size_t offset) {
    std::string result = stream;
    result.at(offset) ^= 1;
    return result;
  };
  const TestHost target = target_.join_mapped_host();
  for (const std::string& input :
       {std::string(), stream.substr(0, content_offset + 5000), flip_bit(content_offset),
        flip_bit(stream.find("last_use=") + 12)}) {
    write_file(stream_path_, input);
    EXPECT_THAT(import_stream(target_), HasSubstr("damaged"));
    EXPECT_THAT(REQUIRE(target.list_names(".")), ElementsAre());
  }
  // tar itself accepts a stream that ends between two entries.
  write_file(stream_path_, stream.substr(0, content_offset + 10'240));
  EXPECT_THAT(import_stream(target_), HasSubstr("truncated"));
  EXPECT_EQ(REQUIRE(target.read_file("file")), content);
}

TEST_P(TransferTest, RefusesEscapingPathsAndOtherArchives) {
  const auto import_path = [&](const std::string& path) {
    run_shell_checked(R"(cd "$1"; touch file; tar -cPf pool.tar --transform "s,file,$2," file)",
                      {directory_.get_path(), path});
    return import_stream(target_);
  };
  for (const char* path : {"/file", "../file", "./a/../../file"}) {
    EXPECT_THAT(import_path(path), HasSubstr("a path must start with"));
  }
  EXPECT_THAT(import_path("./file"), HasSubstr("is not from `poolfs export`"));
}

TEST_P(TransferTest, SmallerPoolEvictsOnlyCacheEntries) {
  REQUIRE(host_.create_cache_tree("cache", {.is_independent = true, .max_size = 100 * kMebibyte}));
  const std::string content = generate_content(1, kMebibyte / 8);
  constexpr size_t kEntryCount = 560;
  for (size_t index = 0; index < kEntryCount; ++index) {
    REQUIRE(host_.write_file(fmt::format("cache/{}", index), content));
  }
  REQUIRE(host_.write_file("file", content));
  export_stream(source_);
  ASSERT_EQ(import_stream(target_), "success");
  const TestHost target = target_.join_mapped_host();
  EXPECT_EQ(REQUIRE(target.read_file("file")), content);
  const std::vector<std::string> names = REQUIRE(target.list_names("cache"));
  // No lower bound: each thread that finds the pool full evicts 32 entries or more.
  EXPECT_LT(names.size(), kEntryCount);
  for (const std::string& name : names)
    ASSERT_EQ(REQUIRE(target.read_file("cache/" + name)), content);
  target_.check_exactly();
}

TEST_P(TransferTest, ExportsSealedFilesOnlyOnRequest) {
  const auto populate_base = [](const std::filesystem::path& base) {
    std::filesystem::create_directory(base / "sealed");
    write_file(base / "sealed/file", "sealed");
    write_file(base / "unsealed", "unsealed");
  };
  const TestPool source(GetParam(), {.populate_base = populate_base, .sealed_paths = {"sealed"}});
  const TestHost target = target_.join_mapped_host();
  export_stream(source);
  ASSERT_EQ(import_stream(target_), "success");
  EXPECT_THAT(REQUIRE(target.list_names(".")), ElementsAre("unsealed"));
  EXPECT_EQ(import_stream(source), "success");
  export_stream(source, "--include-sealed");
  ASSERT_EQ(import_stream(target_), "success");
  EXPECT_EQ(REQUIRE(target.read_file("sealed/file")), "sealed");
}

INSTANTIATE_TEST_SUITE_P(, TransferTest, testing::Values(Backend::kMapped, Backend::kTcp),
                         testing::PrintToStringParamName());

}  // namespace
}  // namespace poolfs::test
