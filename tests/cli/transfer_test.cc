#include <gmock/gmock.h>
#include <sys/sysmacros.h>

#include <fstream>
#include <future>
#include <thread>

#include "cli/transfer_fixture.h"
#include "poolfs/restorer.h"
#include "support/paths.h"

namespace poolfs::test {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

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

TEST_P(TransferTest, ReplacedLinksAndNodesAreNeverMissing) {
  constexpr size_t kGroupCount = 200;
  const TestHost target = target_.join_mapped_host();
  for (size_t index = 0; index < kGroupCount; ++index) {
    const std::string name = std::to_string(index);
    REQUIRE(host_.write_file(name + "a", "new"));
    REQUIRE(host_.link(name + "a", name + "b"));
    REQUIRE(host_.make_symlink(name + "c", "new"));
    REQUIRE(host_.make_node(name + "d", S_IFBLK | 0600, makedev(7, index)));
    REQUIRE(host_.link(name + "d", name + "e"));
    for (const char suffix : std::string("abcde")) REQUIRE(target.write_file(name + suffix, "old"));
  }
  export_stream(source_);
  auto import = std::async(std::launch::async, [&] { return import_stream(target_); });
  while (import.wait_for(std::chrono::seconds(0)) != std::future_status::ready) {
    ASSERT_EQ(REQUIRE(target.list_names(".")).size(), 5 * kGroupCount);
  }
  ASSERT_EQ(import.get(), "success");
  EXPECT_EQ(describe_tree(target), describe_tree(host_));
  target_.check_exactly();
}

TEST_P(TransferTest, KeepsADirectoryWithOtherFilesAndImportsTheRest) {
  const TestHost target = target_.join_mapped_host();
  REQUIRE(target.make_directory("name"));
  REQUIRE(target.write_file("name/saved", "saved"));
  REQUIRE(host_.write_file("name", "file"));
  REQUIRE(host_.write_file("other", "other"));
  export_stream(source_);
  EXPECT_THAT(import_stream(target_), HasSubstr("omitted ./name: this pool has a directory"));
  EXPECT_EQ(REQUIRE(target.read_file("name/saved")), "saved");
  EXPECT_EQ(REQUIRE(target.read_file("other")), "other");
}

TEST_P(TransferTest, RefusesToMergeATreeIntoAnEnclosingOne) {
  const TestHost target = target_.join_mapped_host();
  REQUIRE(target.create_cache_tree("outer"));
  REQUIRE(target.make_directory("outer/inner"));
  REQUIRE(host_.make_directory("outer"));
  REQUIRE(host_.create_cache_tree("outer/inner"));
  export_stream(source_);
  EXPECT_THAT(import_stream(target_), HasSubstr("part of an enclosing tree"));
}

TEST_P(TransferTest, DropsAnOversizedEntryOnlyIfThePoolIsTooSmall) {
  REQUIRE(host_.create_cache_tree("cache"));
  REQUIRE(host_.write_file("cache/entry", generate_content(1, 70 * kMebibyte)));
  REQUIRE(host_.create_cache_tree("cache", {.max_size = 100 * kMebibyte}));
  export_stream(source_);
  const ProcessResult result = run_script(R"("$1" import "$2" < "$3")", target_);
  EXPECT_EQ(result.exit_status, 0) << result.standard_error;
  EXPECT_THAT(result.standard_output, HasSubstr("dropped 1 of them"));
  const TestPool equal_pool(GetParam(), {});
  ASSERT_EQ(import_stream(equal_pool), "success");
  EXPECT_EQ(describe_tree(equal_pool.join_mapped_host()), describe_tree(host_));
}

TEST_P(TransferTest, DamagedBlockOmitsOnlyItsFile) {
  const std::string content = generate_content(1, 2 * kBlockSize);
  REQUIRE(host_.write_file("damaged", content));
  for (int index = 0; index < 200; ++index) REQUIRE(host_.write_file(std::to_string(index), "x"));
  const std::string pool_path = source_.open_mapped()->get_location();
  const size_t offset = read_file(pool_path).find(content.substr(0, kBlockSize));
  ASSERT_NE(offset, std::string::npos);
  std::fstream(pool_path, std::ios::in | std::ios::out | std::ios::binary)
      .seekp(static_cast<std::streamoff>(offset))
      .put(static_cast<char>(content[0] ^ 1));
  const ProcessResult result = run_script(R"("$1" export "$2" > "$3")", source_);
  EXPECT_EQ(result.exit_status, 1);
  EXPECT_THAT(result.standard_error, HasSubstr("omitted ./damaged"));
  ASSERT_EQ(import_stream(target_), "success");
  EXPECT_EQ(REQUIRE(target_.join_mapped_host().list_names(".")).size(), 200);
}

TEST_P(TransferTest, FileThatDoesNotFitIntoTmpdirOmitsOnlyItself) {
  REQUIRE(host_.write_file("small", "content"));
  REQUIRE(host_.write_file("large", generate_content(1, 17 * kMebibyte)));
  const ProcessResult result = run_script(R"(TMPDIR=$3.missing "$1" export "$2" > "$3")", source_);
  EXPECT_EQ(result.exit_status, 1);
  EXPECT_THAT(result.standard_error, HasSubstr("omitted ./large: cannot buffer"));
  ASSERT_EQ(import_stream(target_), "success");
  EXPECT_THAT(REQUIRE(target_.join_mapped_host().list_names(".")), ElementsAre("small"));
}

TEST_P(TransferTest, HolesNeedNoSpaceInTmpdir) {
  constexpr uint64_t kSize = uint64_t{1} << 36;
  const std::string content = generate_content(1, kMebibyte + 5);
  const std::map<std::string, std::vector<uint64_t>> offsets_by_name = {
      {"hole", {}}, {"ends", {0, kSize - content.size()}}, {std::string(200, '\xff'), {kSize / 2}}};
  for (const auto& [name, offsets] : offsets_by_name) {
    File file = REQUIRE(host_.open(name, O_CREAT | O_WRONLY));
    REQUIRE(file.set_attributes({}, {.size = kSize}));
    for (const uint64_t offset : offsets) {
      for (size_t size = 0; size < content.size();)
        size +=
            REQUIRE(file.write({}, offset + size, std::as_bytes(std::span(content)).subspan(size)));
    }
  }
  const ProcessResult result = run_script(
      R"(TMPDIR=$3.missing "$1" export "$2" > "$3" && head -c 4096 <(tar -xOf "$3" ./ends))",
      source_);
  ASSERT_EQ(result.exit_status, 0) << result.standard_error;
  EXPECT_TRUE(result.standard_output == content.substr(0, 4096));
  ASSERT_EQ(import_stream(target_), "success");
  const TestHost copy = target_.join_mapped_host();
  for (const auto& [name, offsets] : offsets_by_name) {
    File file = REQUIRE(copy.open(name, O_RDONLY));
    EXPECT_EQ(file.get_initial_attributes().size, kSize);
    uint64_t hole_offset = 0;
    for (const uint64_t offset : offsets) {
      EXPECT_EQ(REQUIRE(file.seek({}, hole_offset, SEEK_DATA)), offset / kBlockSize * kBlockSize);
      hole_offset = REQUIRE(file.seek({}, offset, SEEK_HOLE));
      std::string text(content.size(), '\0');
      const auto bytes = std::as_writable_bytes(std::span(text));
      REQUIRE(file.read({}, offset, bytes.first(kBlockSize)));
      REQUIRE(file.read({}, offset + kBlockSize, bytes.subspan(kBlockSize)));
      EXPECT_TRUE(text == content) << offset;
    }
    EXPECT_FALSE(file.seek({}, hole_offset, SEEK_DATA));
  }
  const InodeNumber inode = REQUIRE(copy.find_inode("ends"));
  ASSERT_EQ(import_stream(target_), "success");
  EXPECT_EQ(REQUIRE(copy.find_inode("ends")), inode);
}

TEST_P(TransferTest, FileAboveTheCapacityEvictsNothing) {
  REQUIRE(host_.create_cache_tree("cache", {.max_size = 32 * kMebibyte}));
  for (int index = 0; index < 50; ++index)
    REQUIRE(host_.write_file(fmt::format("cache/{}", index), "entry"));
  REQUIRE(host_.write_file("large", generate_content(1, 70 * kMebibyte)));
  export_stream(source_);
  EXPECT_THAT(import_stream(target_), HasSubstr("./large: No space left"));
  EXPECT_EQ(REQUIRE(target_.join_mapped_host().list_names("cache")).size(), 50);
}

TEST_P(TransferTest, PinnedDirectoryEndsTheImportOnlyIfItGrantsMore) {
  REQUIRE(host_.make_directory("tools", 0700));
  REQUIRE(host_.write_file("tools/file", "content"));
  const TestHost copy = target_.join_mapped_host();
  REQUIRE(copy.make_directory("tools", 0755));
  REQUIRE(copy.pin_directory("tools"));
  export_stream(source_);
  EXPECT_THAT(import_stream(target_), HasSubstr("./tools: it is pinned"));
  EXPECT_FALSE(copy.find_inode("tools/file"));
  REQUIRE(host_.set_attributes("tools", {.mode = 0775}));
  export_stream(source_);
  EXPECT_THAT(import_stream(target_), HasSubstr("omitted the mode 775 of ./tools"));
  EXPECT_EQ(REQUIRE(copy.read_file("tools/file")), "content");
}

// tests/format/make-export has the commands that made the files.
TEST_P(TransferTest, ImportsTheExportOfAnEarlierRelease) {
  run_shell_checked(R"(gunzip < "$1" > "$2")",
                    {get_source_directory() / "tests/format/export-1.1.0.tar.gz", stream_path_});
  ASSERT_EQ(import_stream(target_), "success");
  const TestHost copy = target_.join_mapped_host();
  EXPECT_EQ(list_paths(copy).size(), 12);
  const Attributes file = REQUIRE(copy.get_attributes("directory/file"));
  EXPECT_THAT(std::tie(file.mode, file.uid, file.gid, file.modify_time),
              testing::FieldsAre(S_IFREG | 04750, 12, 34, 1'000'000'000'500'000'000));
  EXPECT_EQ(REQUIRE(copy->get_extended_attribute({}, file.inode, "user.key")), "value");
  EXPECT_EQ(REQUIRE(copy.find_inode("link")), file.inode);
  EXPECT_EQ(REQUIRE(copy.read_file("link")), "content\n");
  EXPECT_EQ(REQUIRE(copy.read_symlink("symlink")), "directory/file");
  EXPECT_TRUE(S_ISFIFO(REQUIRE(copy.get_attributes("fifo")).mode));
  EXPECT_EQ(REQUIRE(copy.get_attributes("device")).device, makedev(1, 3));
  EXPECT_EQ(REQUIRE(copy.find_inode("device-link")), REQUIRE(copy.find_inode("device")));
  EXPECT_TRUE(REQUIRE(copy.read_file("sparse")) == std::string(17 * kMebibyte, '\0') + "end\n");
  EXPECT_EQ(REQUIRE(copy.read_file("outer/inner/entry")), "entry\n");
  EXPECT_TRUE(REQUIRE(copy.get_attributes("outer/inner")).is_independent);
  EXPECT_TRUE(REQUIRE(copy.get_attributes("directory")).is_pinned);
  EXPECT_THAT(
      REQUIRE(copy->get_cache_trees({})),
      testing::UnorderedElementsAre(testing::Field(&CacheTreeStatus::max_size, 0),
                                    testing::Field(&CacheTreeStatus::max_size, 8 * kMebibyte)));
  target_.check_exactly();
}

INSTANTIATE_TEST_SUITE_P(, TransferTest, testing::Values(Backend::kMapped, Backend::kTcp),
                         testing::PrintToStringParamName());

}  // namespace
}  // namespace poolfs::test
