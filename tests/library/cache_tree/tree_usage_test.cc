// Compares the reported size of each tree with a walk, after seeded random operations.
#include <sys/wait.h>

#include <csignal>
#include <map>
#include <random>
#include <set>

#include "support/commands.h"
#include "support/library_fixture.h"

namespace poolfs::test {
namespace {

constexpr std::array kDirectories = {"outside",     "outer", "outer/plain",
                                     "outer/inner", "late",  "late/plain"};

class TreeUsageTest : public LibraryTest {
 protected:
  using Sizes = std::map<uint16_t, std::pair<uint64_t, uint64_t>>;  // Bytes and files, by tree.

  void create_trees(uint32_t seed) {
    TearDown();
    create_pool();
    random_.emplace(seed);
    for (const char* path : kDirectories) REQUIRE(first_.make_directory(path));
    for (const char* path : {"outer/inner", "outer"})
      REQUIRE(first_.create_cache_tree(path, {true, 2 << 20}));
  }

  uint64_t generate_number(uint64_t count) { return random_.value()() % count; }

  void run_operations(const TestHost& host, int count,
                      std::span<const char* const> directories = kDirectories) {
    const auto generate_path = [&] {
      const char* directory = directories[generate_number(directories.size())];
      return fmt::format("{}/{}", directory, generate_number(8));
    };
    std::optional<File> open_file;  // It may lose its names, and is then an orphan.
    for (int index = 0; index < count; ++index) {
      const std::string path = generate_path();
      const std::string other_path = generate_path();
      const std::string content(generate_number(400'000), 'x');
      switch (generate_number(8)) {
        case 0:
          std::ignore = host.write_file(path, content);
          break;
        case 1:
        case 2:
          std::ignore = host.link(path, other_path);
          break;
        case 3:
          std::ignore = host.unlink(path);
          break;
        case 4:
          std::ignore =
              host.rename(path, other_path,
                          generate_number(2) == 0 ? RenameMode::kReplace : RenameMode::kExchange);
          break;
        case 5:
          if (auto file = host.open(path, O_WRONLY | O_CREAT)) open_file = std::move(*file);
          break;
        case 6:
          if (open_file) std::ignore = append_string(*open_file, content);
          break;
        default:
          if (generate_number(4) == 0) std::ignore = host.make_symlink(path, "target");
      }
    }
  }

  void run_operations_and_die() {
    const pid_t child = fork();
    if (child == 0) {
      const TestHost host = pool_->join_mapped_host();
      run_operations(host, 100);
      raise(SIGKILL);
    }
    int status = 0;
    ASSERT_EQ(waitpid(child, &status, 0), child);
    ASSERT_EQ(WTERMSIG(status), SIGKILL);
    ASSERT_TRUE(wait_until([&] {
      REQUIRE(first_->run_maintenance());
      return first_->get_counter(Counter::kRecoveredHosts) > 0;
    }));
  }

  void expect_exact_sizes() {
    // One call of a host recounts one tree.
    for (int index = 0; index < 6; ++index) {
      for (const TestHost& host : {first_, second_}) REQUIRE(host->run_maintenance());
    }
    Sizes reported_sizes;
    Sizes walked_sizes;
    const auto trees = REQUIRE(first_->get_cache_trees({}));
    for (const CacheTreeStatus& tree : trees) {
      reported_sizes[tree.index] = {tree.size, tree.file_count};
      walked_sizes[tree.index] = {};
    }
    std::set<std::pair<uint16_t, InodeNumber>> files;
    for (const char* directory : kDirectories) {
      const uint16_t tree = REQUIRE(first_.get_attributes(directory)).cache_tree;
      const auto names = REQUIRE(first_.list_names(directory));
      for (const std::string& name : names) {
        const Attributes file =
            REQUIRE(first_.get_attributes(fmt::format("{}/{}", directory, name)));
        if (tree == 0 || S_ISDIR(file.mode) || !files.emplace(tree, file.inode).second) continue;
        walked_sizes[tree].first += file.block_count * kBlockSize;
        ++walked_sizes[tree].second;
      }
    }
    EXPECT_EQ(reported_sizes, walked_sizes);
  }

 private:
  std::optional<std::mt19937> random_;
};
INSTANTIATE_FOR_BACKENDS(TreeUsageTest);

TEST_P(TreeUsageTest, ReportedSizesMatchAWalk) {
  for (uint32_t seed = 0; seed < 8 && !HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    create_trees(seed);
    for (int phase = 0; phase < 12 && !HasFailure(); ++phase) {
      SCOPED_TRACE(fmt::format("phase {}", phase));
      // The first phases use one tree, so no recount hides a wrong attribution.
      run_operations(phase % 2 == 0 ? first_ : second_, 100,
                     std::span(kDirectories).first(phase < 5 ? 3 : kDirectories.size()));
      if (phase == 7) REQUIRE(first_.create_cache_tree("late"));
      if (phase == 9) run_operations_and_die();
      expect_exact_sizes();
    }
  }
}

}  // namespace
}  // namespace poolfs::test
