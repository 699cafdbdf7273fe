// Round trips of pools that a seed generates.
#include <sys/sysmacros.h>

#include <numeric>
#include <random>
#include <set>
#include <thread>

#include "cli/transfer_fixture.h"

namespace poolfs::test {
namespace {

// TRANSFER_FIRST_SEED selects 100 other seeds.
std::vector<uint64_t> list_seeds() {
  const char* first_seed = secure_getenv("TRANSFER_FIRST_SEED");
  // The seeds above 9 generate rare cases.
  if (first_seed == nullptr) return {0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 26};
  std::vector<uint64_t> seeds(100);
  std::iota(seeds.begin(), seeds.end(), std::stoull(first_seed));
  return seeds;
}

// Draws paths from few names, so that the operations meet each other and the base image.
class PoolGenerator {
 public:
  explicit PoolGenerator(uint64_t seed) : random_(seed) {}

  // Ignores the errors of paths that exist or have no parent.
  void populate_base(const std::filesystem::path& base) {
    std::filesystem::create_directory(base / "sealed");
    write_file(base / "sealed/file", "sealed");
    for (int index = 0; index < 150; ++index) {
      const std::filesystem::path path = base / generate_path();
      const uint64_t kind = draw_number(12);
      if (kind < 7) {
        mkdir(path.c_str(), 0755);
      } else if (kind == 7) {
        std::ignore = symlink("missing/target", path.c_str());
      } else if (kind == 8) {
        const auto source = base / (draw_number(3) == 0 ? "sealed/file" : generate_path());
        std::ignore = link(source.c_str(), path.c_str());
      } else if (mknod(path.c_str(), S_IFREG | 0644, 0) == 0) {
        write_file(path, generate_content(random_(), draw_number(20'000)));
      }
    }
  }

  // Many operations fail, which leaves the pool as it was.
  void change_pool(const TestHost& host) {
    for (int index = 0; index < 400; ++index) std::ignore = apply_operation(host, generate_path());
    set_budgets(host);
  }

 private:
  uint64_t draw_number(uint64_t limit) { return random_() % limit; }

  std::string generate_path() {
    static const std::array<std::string, 4> kNames{"a", "b", "\xff c", std::string(120, 'd')};
    std::string path = kNames[draw_number(kNames.size())];
    for (uint64_t depth = draw_number(4); depth > 0; --depth)
      path += '/' + kNames[draw_number(kNames.size())];
    return path;
  }

  Result<void> write_sparse_file(const TestHost& host, const std::string& path) {
    if (!S_ISREG(host.get_attributes(path).value_or(Attributes{.mode = S_IFREG}).mode)) return {};
    File file = TRY(host.open(path, O_WRONLY | O_CREAT));
    const uint64_t size = draw_number(8) == 0 ? 18 * kMebibyte : 1 + draw_number(2 * kMebibyte);
    const size_t length = draw_number(6) == 0 ? 5 * kMebibyte : draw_number(30'000);
    TRY(write_string(file, draw_number(size), generate_content(random_(), length)));
    if (draw_number(2) == 0) TRY(file.set_attributes({}, {.size = size}));
    return {};
  }

  Result<void> apply_operation(const TestHost& host, const std::string& path) {
    const auto discard_value = [](const auto&) {};
    switch (draw_number(15)) {
      case 0:
        std::ignore = host.unlink(path);
        [[fallthrough]];
      case 1:
      case 2:
        return host.make_directory(path, 0700 | draw_number(07777)).map(discard_value);
      case 3:
        std::ignore = host.rename(path, generate_path() + "-old", RenameMode::kNoReplace);
        [[fallthrough]];
      case 4:
        return host.make_symlink(path, generate_path()).map(discard_value);
      case 5:
        return write_sparse_file(host, path);
      case 6: {
        const uint32_t type = std::array<uint32_t, 3>{S_IFIFO, S_IFCHR, S_IFBLK}[draw_number(3)];
        return host.make_node(path, type | 0640, makedev(7, draw_number(1 << 20)))
            .map(discard_value);
      }
      case 7:
      case 8:
        return host.link(path, generate_path() + "-link").map(discard_value);
      case 9:
        return host.unlink(path);
      case 10: {
        if (S_ISLNK(TRY(host.get_attributes(path)).mode)) return {};
        const auto time = static_cast<Timestamp>(random_() >> 2) - (Timestamp{1} << 60);
        return host.set_attributes(path, {.uid = draw_number(5), .modify_time = time})
            .map(discard_value);
      }
      case 11:
        return host->set_extended_attribute({}, TRY(host.find_inode(path)), "trusted.key",
                                            generate_content(random_(), draw_number(3000)));
      case 12:
        return host.create_cache_tree(path, {.is_independent = draw_number(2) == 0});
      case 13:
        return host->publish_entry({}, kRootInode, path, std::as_bytes(std::span(path)))
            .map(discard_value);
      default:
        return host.rename(path, generate_path(), RenameMode::kExchange);
    }
  }

  // A budget holds its tree, so that nothing is evicted, but may be less than twice one file.
  void set_budgets(const TestHost& host) {
    for (const std::string& path : list_paths(host)) {
      const Attributes directory = REQUIRE(host.get_attributes(path));
      if (!S_ISDIR(directory.mode) || directory.cache_tree == 0 || draw_number(3) == 0) continue;
      uint64_t size = 0;
      for (const std::string& child : list_paths(host, path))
        size += REQUIRE(host.get_attributes(child)).block_count * kBlockSize;
      std::ignore = host.create_cache_tree(
          path, {.max_size = size + size / 4 + 2 * kMebibyte, .label = "label"});
    }
  }

  std::mt19937_64 random_;
};

class RandomTransferTest : public TransferTest {};

TEST_P(RandomTransferTest, RestoresEveryPathWithAndWithoutTheBaseImage) {
  for (const uint64_t seed : list_seeds()) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    const TemporaryDirectory base;
    PoolGenerator generator(seed);
    generator.populate_base(base.get_path());
    const auto copy_base = [&](const std::filesystem::path& path) {
      run_shell_checked(R"(cp -a "$1/." "$2")", {base.get_path(), path});
    };
    const TestPoolOptions options{.populate_base = copy_base, .sealed_paths = {"sealed"}};
    const TestPool source(GetParam(), options);
    const TestHost host = source.join_mapped_host();
    generator.change_pool(host);
    export_stream(source);

    const bool has_base = seed % 4 != 0;
    const TestPool target(GetParam(), has_base ? options : TestPoolOptions{});
    for (int repetition = 0; repetition < 2; ++repetition) {
      ASSERT_EQ(import_stream(target), "success");
      const TestHost copy = target.join_mapped_host();
      for (const std::string& path : list_paths(host)) {
        const Attributes file = REQUIRE(host.get_attributes(path));
        if (!file.is_sealed) {
          ASSERT_EQ(describe_file(copy, path), describe_file(host, path));
        } else if (has_base && S_ISREG(file.mode)) {
          ASSERT_EQ(REQUIRE(copy.read_file(path)), "sealed") << path;
        }
      }
      EXPECT_EQ(REQUIRE(copy->get_cache_trees({})).size(),
                REQUIRE(host->get_cache_trees({})).size());
      target.check_exactly();
    }
  }
}

// No file is created or removed, so each must be in the copy exactly once.
TEST_P(RandomTransferTest, ExportsEveryFileThatIsMovedMeanwhile) {
  constexpr size_t kDirectoryCount = 100;
  constexpr size_t kFileCount = 1000;
  struct Location {
    InodeNumber parent{};
    std::string name;
  };
  std::mt19937_64 random(1);
  std::vector<InodeNumber> directories{kRootInode};
  std::vector<Location> locations;
  std::multiset<std::string> expected;
  for (size_t index = 0; index < kDirectoryCount + kFileCount; ++index) {
    const auto& [parent, name] = locations.emplace_back(
        Location{directories[random() % directories.size()], std::to_string(index)});
    if (index < kDirectoryCount) {
      directories.push_back(REQUIRE(host_->make_directory({}, parent, name, 0755)).inode);
    } else {
      REQUIRE(host_->publish_file({}, parent, name, 0644, std::as_bytes(std::span(name))));
      expected.insert(name);
    }
  }
  // Only the first 200 locations change, so that directories move as often as files.
  std::jthread mover([&](const std::stop_token& stop_token) {
    while (!stop_token.stop_requested()) {
      Location& location = locations[random() % (2 * kDirectoryCount)];
      const InodeNumber parent = directories[random() % directories.size()];
      if (host_->rename({}, location.parent, location.name, parent, location.name))
        location.parent = parent;
    }
  });
  for (int repetition = 0; repetition < 3; ++repetition) {
    export_stream(source_);
    const TestPool target(GetParam(), {});
    ASSERT_EQ(import_stream(target), "success");
    const TestHost copy = target.join_mapped_host();
    const std::vector<std::string> paths = list_paths(copy);
    std::multiset<std::string> contents;
    for (const std::string& path : paths) {
      if (S_ISREG(REQUIRE(copy.get_attributes(path)).mode))
        contents.insert(REQUIRE(copy.read_file(path)));
    }
    ASSERT_EQ(paths.size(), 1 + locations.size());
    ASSERT_EQ(contents, expected);
  }
}

INSTANTIATE_TEST_SUITE_P(, RandomTransferTest, testing::Values(Backend::kMapped, Backend::kTcp),
                         testing::PrintToStringParamName());

}  // namespace
}  // namespace poolfs::test
