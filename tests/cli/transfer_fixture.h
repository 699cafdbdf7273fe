#pragma once

#include <gmock/gmock.h>

#include "pool/pool.h"
#include "support/result_assertions.h"
#include "support/test_cluster.h"
#include "support/test_pool.h"

namespace poolfs::test {

inline constexpr size_t kMebibyte = size_t{1} << 20;

// Returns everything that an import restores for `path`.
inline std::string describe_file(const TestHost& host, const std::string& path) {
  Attributes file = REQUIRE(host.get_attributes(path));
  // Reading a symbolic link is an access and a use.
  if (S_ISLNK(file.mode)) file.access_time = file.last_use_time = 0;
  if (S_ISDIR(file.mode)) file.link_count = 0;
  // A file that is older than its tree joins it in the copy.
  if (!S_ISDIR(file.mode)) file.cache_tree = 0;
  const InodeNumber parent = REQUIRE(host.find_inode(path.substr(0, path.rfind('/'))));
  std::string text =
      fmt::format("{} {:o} {}:{} links={} device={} times={},{},{} flags={},{},{},{},{}\n", path,
                  file.mode, file.uid, file.gid, file.link_count, file.device, file.access_time,
                  file.modify_time, file.last_use_time, file.is_pinned, file.is_immutable,
                  file.is_independent, file.cache_tree != 0, file.publish_directory == parent);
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
  return text;
}

// Returns `path` and each path below it.
inline std::vector<std::string> list_paths(const TestHost& host, const std::string& path = ".") {
  std::vector<std::string> paths{path};
  for (size_t index = 0; index < paths.size(); ++index) {
    if (!S_ISDIR(REQUIRE(host.get_attributes(paths[index])).mode)) continue;
    for (const std::string& name : REQUIRE(host.list_names(paths[index])))
      paths.push_back(fmt::format("{}/{}", paths[index], name));
  }
  return paths;
}

inline std::string describe_tree(const TestHost& host) {
  std::string text;
  for (const std::string& path : list_paths(host)) {
    text += describe_file(host, path);
    const Attributes file = REQUIRE(host.get_attributes(path));
    text += fmt::format("{} {}\n", file.link_count, file.cache_tree != 0);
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

}  // namespace poolfs::test
