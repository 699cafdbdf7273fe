// Random operation sequences give the same results on poolfs as on tmpfs.
//
// The seed is fixed. To search further, set for example RC_PARAMS="seed=7 max_success=5000".
#include <rapidcheck.h>
#include <rapidcheck/detail/TestListenerAdapter.h>

#include "frontend/fuse/requests/protections.h"
#include "library/operation_generator.h"
#include "library/operation_runner.h"
#include "library/visibility_model.h"
#include "support/library_fixture.h"
#include "support/test_cluster.h"

namespace poolfs::test {
namespace {

namespace fs = std::filesystem;

using Seeds = std::vector<uint64_t>;  // One for each operation.
using Populate = void (*)(const fs::path&);

void set_explicit_times(const fs::path& directory) {
  const SystemCallHost host(directory);
  REQUIRE(host.set_attributes(".", {.mode = 0777}));
  REQUIRE(host.set_attributes(".", {.modify_time = 1}));
  for (const auto& entry : fs::recursive_directory_iterator(directory)) {
    REQUIRE(host.set_attributes(entry.path().lexically_relative(directory).native(),
                                {.modify_time = 2}));
  }
}

void populate_base(const fs::path& directory) {
  for (const char* path : {"a/a", "a/b", "b"}) fs::create_directories(directory / path);
  for (const char* path : {"a", "a/a"}) fs::permissions(directory / path, fs::perms::all);
  write_file(directory / "c", generate_content(1, 100'000));
  write_file(directory / "a/c", generate_content(2, 10));
  write_file(directory / "a/a/a", generate_content(3, 2 * kBlockSize));
  write_file(directory / "a/a/b", "");
  fs::permissions(directory / "c", fs::perms{0666});
  fs::create_hard_link(directory / "c", directory / "a/d");
  fs::create_symlink("missing", directory / "d");
  set_explicit_times(directory);
}

std::string describe_outcome(const Result<std::string>& outcome) {
  return outcome ? "success " + *outcome : get_errno_name(outcome.error().code);
}

// Throws at the first difference between `hosts` and a tmpfs directory filled by `populate`.
template <typename Host>
void compare_with_tmpfs(const Seeds& seeds, Workload workload, Populate populate,
                        std::vector<Host> hosts, const std::function<void()>& reclaim_space) {
  const TemporaryDirectory tmpfs;
  populate(tmpfs.get_path());
  OperationRunner<SystemCallHost> reference({SystemCallHost(tmpfs.get_path())});
  OperationRunner<Host> subject(std::move(hosts));
  std::string history;
  const auto compare = [&](const std::string& actual, const std::string& expected) {
    if (actual == expected) return;
    throw std::runtime_error(fmt::format("{}poolfs:\n{}\ntmpfs:\n{}", history, actual, expected));
  };
  const auto run_on_both = [&](const Operation& operation) {
    const Result<std::string> expected = reference.run_operation(operation);
    history += fmt::format("{}: {}\n", describe_operation(operation), describe_outcome(expected));
    compare(describe_outcome(subject.run_operation(operation)), describe_outcome(expected));
    return expected.has_value();
  };
  VisibilityModel model(tmpfs.get_path(), reference.get_handles(), run_on_both);
  const auto compare_trees = [&](size_t host_index) {
    model.flush_dirty_pages_for(host_index);
    history += fmt::format("read the tree on host {}\n", host_index);
    compare(subject.describe_tree(host_index), reference.describe_tree(0));
  };

  for (const uint64_t seed : seeds) {
    const Operation operation = generate_operation(seed, tmpfs.get_path(), workload);
    if (workload == Workload::kLibraryCalls) {
      run_on_both(operation);
    } else {
      model.run_operation(operation);
    }
    if (seed % 23 == 0) reclaim_space();
    if (seed % 29 == 0) compare_trees(seed % kHostCount);
  }
  for (size_t host_index = 0; host_index < kHostCount; ++host_index) compare_trees(host_index);
}

using Property = std::function<void(const Seeds&)>;

std::optional<std::string> find_failure(const Property& property, const Seeds& seeds) {
  try {
    property(seeds);
    return std::nullopt;
  } catch (const std::exception& error) {
    return error.what();
  }
}

// Removes ever shorter runs of `seeds`, and returns the message of the shortest failing sequence.
// Each attempt needs a new pool, so RapidCheck's shrinking would outlast the test's timeout.
std::string shrink_failure(const Property& property, Seeds seeds, std::string message) {
  using Clock = std::chrono::steady_clock;
  const auto deadline = Clock::now() + std::chrono::seconds(30);
  for (ptrdiff_t length = std::ssize(seeds) / 2; length > 0; length /= 2) {
    for (ptrdiff_t end = std::ssize(seeds); end > 0 && Clock::now() < deadline; end -= length) {
      Seeds shorter = seeds;
      shorter.erase(shorter.begin() + std::max<ptrdiff_t>(end - length, 0), shorter.begin() + end);
      if (auto failure = find_failure(property, shorter)) {
        seeds = std::move(shorter);
        message = std::move(*failure);
      }
    }
  }
  return message;
}

// Checks `property` on `sequence_count` sequences, and shrinks a failing one.
void check_sequences(int sequence_count, const Property& property) {
  if (geteuid() != 0) GTEST_SKIP() << "this test changes its file system user, which requires root";
  rc::detail::TestParams parameters{.seed = 1, .maxSuccess = sequence_count};
  if (getenv("RC_PARAMS") != nullptr) parameters = rc::detail::configuration().testParams;
  parameters.disableShrinking = true;
  const auto seed = rc::gen::resize(100, rc::gen::arbitrary<uint64_t>());
  rc::detail::TestListenerAdapter listener;
  const rc::detail::TestResult result = rc::detail::checkTestable(
      [&] {
        const Seeds seeds = *rc::gen::scale(6.0, rc::gen::container<Seeds>(seed));
        // RapidCheck runs a failing sequence a second time.
        if (!testing::Test::HasFailure()) {
          const auto failure = find_failure(property, seeds);
          EXPECT_FALSE(failure.has_value())
              << shrink_failure(property, seeds, failure.value_or(""));
        }
        RC_ASSERT_FALSE(testing::Test::HasFailure());
      },
      rc::detail::TestMetadata{}, parameters, listener);
  rc::detail::printResultMessage(result, std::cout);
  std::cout << "\n";
  EXPECT_TRUE(result.is<rc::detail::SuccessResult>());
}

class LibraryEquivalenceTest : public LibraryTest {
 protected:
  void check_equivalence(Populate populate) {
    check_sequences(GetParam() == Backend::kMapped ? 100 : 30, [&](const Seeds& seeds) {
      TearDown();
      create_pool({.size = 64 << 20,
                   .format = {.removal_log_capacity = 4, .fingerprint_bits = 2, .extent_fanout = 4},
                   .populate_base = populate});
      const std::vector hosts = {first_.use_protections(fuse::get_protection_level),
                                 second_.use_protections(fuse::get_protection_level)};
      compare_with_tmpfs(seeds, Workload::kLibraryCalls, populate, hosts,
                         [&] { REQUIRE(first_->reclaim_space()); });
      pool_->check_exactly();
    });
  }
};
INSTANTIATE_FOR_BACKENDS(LibraryEquivalenceTest);

TEST_P(LibraryEquivalenceTest, MatchesTmpfs) { check_equivalence(set_explicit_times); }

TEST_P(LibraryEquivalenceTest, MatchesTmpfsWithBaseImage) { check_equivalence(populate_base); }

TEST_P(LibraryEquivalenceTest, ComparisonDetectsOneWrongByte) {
  create_pool({.populate_base = [](const fs::path& directory) {
    populate_base(directory);
    write_file(directory / "a/c", generate_content(2, 9) + "x");
    set_explicit_times(directory);
  }});
  EXPECT_THROW(
      compare_with_tmpfs({}, Workload::kLibraryCalls, populate_base, std::vector{first_}, [] {}),
      std::runtime_error);
}

class MountEquivalenceTest : public MountTest {
 protected:
  static void check_equivalence(Workload workload, Populate populate, int sequence_count) {
    const TemporaryDirectory base;
    populate(base.get_path());
    uint64_t emulated_call_count = 0;
    check_sequences(sequence_count, [&](const Seeds& seeds) {
      const TestCluster cluster(GetParam(), {.extra_arguments = {"--base", base.get_path(),
                                                                 "--mount-option=--allow-other"}});
      const std::vector hosts = {SystemCallHost(cluster.get_mount(0)),
                                 SystemCallHost(cluster.get_mount(1))};
      compare_with_tmpfs(seeds, workload, populate, hosts, [] {});
      if (is_preloaded()) fs::current_path("/");
      if (is_preloaded()) emulated_call_count += cluster.count_emulated_calls(0);
    });
    if (is_preloaded()) fmt::print("{} emulated calls\n", emulated_call_count);
    EXPECT_GE(emulated_call_count, is_preloaded() ? 1000 : 0);
  }
};
POOLFS_INSTANTIATE_MOUNT_TEST(MountEquivalenceTest);

TEST_P(MountEquivalenceTest, MatchesTmpfs) {
  // Few of these calls are the lookups that `poolfs run` serves.
  check_equivalence(Workload::kSystemCalls, set_explicit_times, is_preloaded() ? 48 : 12);
}

TEST_P(MountEquivalenceTest, MatchesTmpfsWithBaseImage) {
  check_equivalence(Workload::kSystemCalls, populate_base, is_preloaded() ? 24 : 12);
}

TEST_P(MountEquivalenceTest, MatchesTmpfsOnSharedFiles) {
  check_equivalence(Workload::kSharedFiles, populate_base, is_preloaded() ? 56 : 30);
}

// `poolfs run` serves no sanitized program.
#if !defined(__SANITIZE_ADDRESS__) && !defined(__SANITIZE_THREAD__)
TEST(PreloadedEquivalenceTest, MatchesTmpfs) {
  const ProcessResult result = run_poolfs(
      {"run", "env", "POOLFS_RUN_THRESHOLD=0", "POOLFS_RUN_TIMEOUT_MS=3600000",
       fs::read_symlink("/proc/self/exe"), "--gtest_filter=MountEquivalenceTest.*/mmap_dev"});
  EXPECT_NE(result.standard_output.find("[  PASSED  ] 3 tests"), std::string::npos)
      << result.standard_output;
}
#endif

}  // namespace
}  // namespace poolfs::test
