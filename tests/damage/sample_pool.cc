#include "damage/sample_pool.h"

#include "admin/mkfs/format_pool.h"
#include "image/image_writer.h"
#include "support/result_assertions.h"
#include "support/test_host.h"

namespace poolfs::test {
namespace {

constexpr uint64_t kPoolSize = uint64_t{3} << 20;

void format_sample_pool(const std::shared_ptr<Pool>& pool, Environment& environment,
                        bool has_checksums) {
  std::vector<ImageItem> items = {
      {.path = "usr", .mode = S_IFDIR | 0755},
      {.path = "usr/cc", .mode = S_IFREG | 0755, .content = make_sample_content("cc", 5000)},
      {.path = "usr/c++", .hard_link_to = "usr/cc"},
      {.path = "usr/link", .mode = S_IFLNK | 0777, .content = "cc"},
      {.path = "base", .mode = S_IFDIR | 0755, .uid = 7, .gid = 8, .modify_time = -1},
      {.path = "base/device", .mode = S_IFCHR | 0600, .device = 0x103},
      {.path = "base/directory", .mode = S_IFDIR | 0755},
      {.path = "base/removed_directory", .mode = S_IFDIR | 0755}};
  for (const char* name : {"kept", "removed", "renamed", "written", "truncated", "linked",
                           "directory/file", "removed_directory/file"}) {
    items.push_back(
        {.path = fmt::format("base/{}", name), .content = make_sample_content(name, 13'000)});
  }
  const ImagePlan plan = REQUIRE(plan_image(items, std::vector<std::string>{"usr"}));
  const FormatOptions options = {.image_size = plan.get_size(),
                                 .max_hosts = 4,
                                 .is_zero_filled = true,
                                 .has_checksums = has_checksums,
                                 .workers_per_host = 2,
                                 .hazard_slots_per_host = 16,
                                 .removal_log_capacity = 4,
                                 .extent_fanout = 4,
                                 .bucket_count = 24,
                                 .record_count = 640,
                                 .word_line_count = 256,
                                 .listing_page_count = 128};
  REQUIRE(format_pool(
      pool, options, [&](Region region) { return write_image(plan, *pool, region); }, environment));
}

void change_base_files(const TestHost& host) {
  REQUIRE(host.unlink("base/removed"));
  REQUIRE(host.rename("base/renamed", "base/new_name"));
  REQUIRE(host.rename("base/directory", "moved_directory"));
  REQUIRE(host.unlink("base/removed_directory/file"));
  REQUIRE(host.remove_directory("base/removed_directory"));
  REQUIRE(host.link("base/linked", "base_link"));
  REQUIRE(host.set_attributes("base/truncated", {.size = 5000}));
  File file = REQUIRE(host.open("base/written", O_WRONLY));
  REQUIRE(write_string(file, kBlockSize + 10, "overwritten"));
  REQUIRE(host->reclaim_space());
}

void create_files(const TestHost& host) {
  REQUIRE(host.make_directory("files", 02775));
  REQUIRE(host.write_file("files/empty", ""));
  REQUIRE(host.write_file("files/small", "small", 04711));
  REQUIRE(host.write_file("files/large", make_sample_content("large", 70'000)));
  REQUIRE(host.write_file("files/" + std::string(kMaxNameLength, 'n'), "long name"));
  REQUIRE(host.write_file("files/\xff\n\"", "binary name"));
  REQUIRE(host.link("files/small", "files/hard_link"));
  REQUIRE(host.make_symlink("files/symlink", "small"));
  REQUIRE(host.make_symlink("files/long_symlink", std::string(kMaxSymlinkLength, 't')));
  REQUIRE(host.make_node("files/fifo", S_IFIFO | 0600));
  REQUIRE(host.make_node("files/socket", S_IFSOCK | 0600));
  REQUIRE(host.make_node("files/device", S_IFBLK | 0600, 0x801));
  REQUIRE(host.set_attributes("files/large",
                              {.uid = 1000, .gid = 100, .access_time = 1, .modify_time = -2}));
  REQUIRE(host->set_extended_attribute({}, REQUIRE(host.find_inode("files/small")), "user.a", "1"));
  // 40 extents make a tree of at least three levels.
  File file = REQUIRE(host.open("files/sparse", O_WRONLY | O_CREAT));
  for (uint64_t index = 0; index < 40; ++index) {
    REQUIRE(write_string(file, index * index * index << 24,
                         make_sample_content(std::to_string(index), kBlockSize)));
  }
}

// Gives a directory two shards and a listing index, and makes the removal logs wrap.
void create_directories(const TestHost& first, const TestHost& second) {
  for (const char* path : {"a", "a/b", "a/b/c", "pinned", "many", "moves"}) {
    REQUIRE(first.make_directory(path));
  }
  REQUIRE(first.pin_directory("pinned"));
  REQUIRE(first.create_cache_tree("a/b"));
  for (int index = 0; index < 90; ++index) {
    REQUIRE((index % 3 == 0 ? second : first).write_file(fmt::format("many/{}", index), ""));
  }
  for (int index = 0; index < 90; index += 9) REQUIRE(first.unlink(fmt::format("many/{}", index)));
  REQUIRE(second.set_attributes("many", {.mode = 01777}));
  REQUIRE(first.write_file("moves/source", "moved"));
  REQUIRE(first.write_file("moves/target", "replaced"));
}

}  // namespace

std::string make_sample_content(std::string_view label, size_t size) {
  std::string content;
  while (content.size() < size)
    content += fmt::format("{:.<255} ", fmt::format("{}@{}", label, content.size()));
  content.resize(size);
  return content;
}

PoolContent make_sample_pool(bool has_checksums) {
  SeededEnvironment environment(1, Liveness::kUnknown);
  const auto pool = std::make_shared<BufferPool>(PoolContent(kPoolSize / sizeof(Word)));
  format_sample_pool(pool, environment, has_checksums);
  const TestHost first(REQUIRE(FileSystem::join(pool, environment.make_host_options())));
  const TestHost second(REQUIRE(FileSystem::join(pool, environment.make_host_options())));
  change_base_files(first);
  create_files(first);
  create_directories(first, second);

  File locked = REQUIRE(second.open("files/large", O_RDWR));
  REQUIRE(locked.set_lock({}, {.type = LockType::kExclusive, .owner = 1, .last_byte = 99}, false));
  REQUIRE(locked.set_lock({}, {.type = LockType::kShared, .is_flock = true, .owner = 2}, false));
  REQUIRE(first.write_file("orphan", make_sample_content("orphan", 9000)));
  REQUIRE(first.make_directory("orphan_directory"));
  const File orphan = REQUIRE(second.open("orphan", O_RDONLY));
  const File orphan_directory = REQUIRE(second.open("orphan_directory", O_RDONLY));
  REQUIRE(first.unlink("orphan"));
  REQUIRE(first.remove_directory("orphan_directory"));

  PoolContent snapshot;
  pool->observe_next_commit([&] { snapshot = pool->get_content(); });
  REQUIRE(first.rename("moves/source", "moves/target"));
  return snapshot;
}

}  // namespace poolfs::test
