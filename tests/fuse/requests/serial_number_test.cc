// st_ino and d_ino, as programs see them.
#include <dirent.h>
#include <gmock/gmock.h>

#include <set>

#include "fuse/fixtures.h"

namespace poolfs::test {
namespace {

// By path, relative to the mount.
using SerialNumbers = std::map<std::string, ino_t>;

SerialNumbers read_directory_entries(const Path& path) {
  const std::unique_ptr<DIR, int (*)(DIR*)> directory(opendir(path.c_str()), closedir);
  if (!directory) throw std::runtime_error("cannot open " + path.string());
  SerialNumbers entries;
  // NOLINTNEXTLINE(concurrency-mt-unsafe): no other thread has this stream.
  while (const dirent* entry = readdir(directory.get())) entries[entry->d_name] = entry->d_ino;
  return entries;
}

// Returns st_ino of every name below `directory`, and expects d_ino to equal it.
SerialNumbers read_serial_numbers(const Path& mount, const Path& directory = {}) {
  SerialNumbers numbers;
  const SerialNumbers entries = read_directory_entries(mount / directory);
  EXPECT_TRUE(entries.contains(".") && entries.contains("..")) << directory;
  for (const auto& [name, entry_number] : entries) {
    const Path path = directory / name;
    // stat() of the root's ".." leaves the mount.
    const struct stat status = get_status(path == ".." ? mount : mount / path);
    EXPECT_EQ(entry_number, status.st_ino) << path;
    if (name == "." || name == "..") continue;
    numbers[path] = status.st_ino;
    if (S_ISDIR(status.st_mode)) numbers.merge(read_serial_numbers(mount, path));
  }
  return numbers;
}

class SerialNumberTest : public TwoMountTest {
 protected:
  TestClusterOptions get_cluster_options() override {
    create_directories(base_.get_path() / "base/directory");
    create_directories(base_.get_path() / "sealed/directory");
    for (const char* path : {"base/written", "base/renamed", "base/linked", "sealed/file"}) {
      write_file(base_.get_path() / path, "base");
    }
    return {.extra_arguments = {"--base", base_.get_path(), "--seal", "sealed"}};
  }

  // Also expects both hosts to agree, and every number to fit into a 32-bit ino_t.
  SerialNumbers read_on_both_hosts() const {
    SerialNumbers numbers = read_serial_numbers(first_);
    EXPECT_EQ(read_serial_numbers(second_), numbers);
    EXPECT_THAT(numbers, testing::Each(testing::Pair(
                             testing::_, testing::AllOf(testing::Gt(0), testing::Le(UINT32_MAX)))));
    return numbers;
  }

  TemporaryDirectory base_;
};

// JavaScript programs, such as npm's tar, detect hard links by comparing st_ino as doubles.
TEST_P(SerialNumberTest, DistinctFilesDifferAsDoubles) {
  constexpr size_t kFileCount = 100;
  const size_t base_name_count = read_on_both_hosts().size();
  for (size_t index = 0; index < kFileCount; ++index) {
    const Path path = (index % 2 == 0 ? first_ : second_) / std::to_string(index);
    write_file(path, "");
    create_hard_link(path, path.string() + ".link");
  }
  const SerialNumbers numbers = read_on_both_hosts();
  std::set<double> distinct_numbers;
  for (const auto& [path, number] : numbers) distinct_numbers.insert(static_cast<double>(number));
  EXPECT_EQ(distinct_numbers.size(), base_name_count + kFileCount);
  for (size_t index = 0; index < kFileCount; ++index) {
    EXPECT_EQ(numbers.at(std::to_string(index)), numbers.at(std::to_string(index) + ".link"));
  }
}

TEST_P(SerialNumberTest, SurvivesCopyUpRenameLinkAndRemount) {
  create_directories(first_ / "left/inner");
  create_directories(first_ / "right");
  for (const char* path : {"left/renamed", "left/replacing", "right/replaced", "exchanged"}) {
    write_file(first_ / path, "");
  }
  create_symlink("target", first_ / "symlink");
  ASSERT_EQ(mkfifo((first_ / "fifo").c_str(), 0600), 0);
  SerialNumbers expected = read_on_both_hosts();

  write_file(second_ / "base/written", "copied up");
  for (const auto& [source, target] :
       std::map<std::string, std::string>{{"base/directory", "left/directory"},
                                          {"base/renamed", "right/renamed"},
                                          {"left/inner", "right/inner"},
                                          {"left/renamed", "left/new_name"},
                                          {"left/replacing", "right/replaced"}}) {
    rename(second_ / source, second_ / target);
    expected[target] = expected.extract(source).mapped();
  }
  ASSERT_EQ(renameat2(AT_FDCWD, (second_ / "exchanged").c_str(), AT_FDCWD,
                      (second_ / "symlink").c_str(), RENAME_EXCHANGE),
            0);
  std::swap(expected.at("exchanged"), expected.at("symlink"));
  create_hard_link(second_ / "base/linked", second_ / "link");
  expected["link"] = expected.at("base/linked");
  EXPECT_EQ(read_on_both_hosts(), expected);

  cluster_->kill_host(0);
  cluster_->restart_host(0);
  EXPECT_EQ(read_on_both_hosts(), expected);
}

TEST_P(SerialNumberTest, OpenOrphanKeepsItsNumberToItself) {
  const FileDescriptor orphan = open_file(first_ / "orphan", O_RDWR | O_CREAT);
  const ino_t orphan_number = read_on_both_hosts().at("orphan");
  remove(second_ / "orphan");
  for (const Path& mount : {first_, second_}) {
    reclaim_orphans(mount);
    for (int index = 0; index < 50; ++index) {
      write_file(mount / (mount.filename().string() + std::to_string(index)), "");
    }
  }
  struct stat status {};
  ASSERT_EQ(fstat(orphan.get(), &status), 0);
  EXPECT_EQ(status.st_ino, orphan_number);
  EXPECT_THAT(read_on_both_hosts(),
              testing::Each(testing::Pair(testing::_, testing::Ne(orphan_number))));
}

POOLFS_INSTANTIATE_MOUNT_TEST_ON(SerialNumberTest, get_pool_transports());

}  // namespace
}  // namespace poolfs::test
