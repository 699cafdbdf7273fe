#pragma once

#include <fcntl.h>
#include <gmock/gmock.h>
#include <sys/stat.h>

#include <set>

#include "common/os/file_descriptor.h"
#include "frontend/mount_api/ioctl.h"
#include "poolfs/admin.h"
#include "support/result_assertions.h"
#include "support/test_cluster.h"
#include "txn/protocol.h"

namespace poolfs::test {

// The cache tree "cache" on a cluster. By default, any name in it is a cache entry.
class PruneFixture : public MountTest {
 protected:
  using Names = std::set<std::string>;

  void start_cache(TestClusterOptions options = {}, bool is_independent = true) {
    cluster_ = &start_cluster(std::move(options));
    run_poolfs_checked({"cache", "create", get_cache()});
    if (is_independent) run_poolfs_checked({"cache", "create", "--independent", get_cache()});
    pool_context_ = REQUIRE(
        attach_pool(REQUIRE(open_pool(cluster_->get_pool_location())), get_system_environment()));
    connection_ = std::make_unique<ReconnectingConnection>(*pool_context_);
  }

  std::filesystem::path get_cache(int host_index = 0) const {
    return cluster_->get_mount(host_index) / "cache";
  }

  // No system call sets the last-use time, so this stores it in the pool.
  void set_last_use_time(const std::filesystem::path& path, Timestamp time) const {
    struct stat status {};
    ASSERT_EQ(lstat(path.c_str(), &status), 0) << path;
    const PoolOffset address = get_word_address(
        pool_context_->layout.get_unit(Heap::kLine, status.st_ino - kFirstOverlaySerialNumber),
        kLastUseWord);
    while (!REQUIRE(
        swap_word(*connection_, address, REQUIRE(load_word(*connection_, address)), time))) {
    }
  }

  void set_age(const std::filesystem::path& path, std::chrono::nanoseconds age) const {
    set_last_use_time(path, get_system_environment().get_wall_time() - age.count());
  }

  void create_file(const std::string& name, size_t size, std::chrono::seconds age) const {
    const std::filesystem::path path = get_cache() / name;
    std::filesystem::create_directories(path.parent_path());
    write_file(path, std::string(size, 'x'));
    set_age(path, age);
  }

  static std::string get_object_name(int index) { return fmt::format("d{}/{}", index % 7, index); }

  // Object 0 is the oldest. The order of creation differs from the order of use.
  void create_objects(int count, size_t size) const {
    for (int index = count - 1; index >= 0; --index) {
      create_file(get_object_name(index), size, std::chrono::hours(count - index));
    }
  }

  static Names get_object_names(int first_index, int end_index) {
    Names names;
    for (int index = first_index; index < end_index; ++index) names.insert(get_object_name(index));
    return names;
  }

  // Returns everything in the cache but directories, as the second host sees it.
  Names list_files() const {
    Names names;
    for (const auto& entry : std::filesystem::recursive_directory_iterator(get_cache(1))) {
      if (entry.is_symlink() || !entry.is_directory()) {
        names.insert(entry.path().lexically_relative(get_cache(1)));
      }
    }
    return names;
  }

  std::vector<std::string> make_command(std::vector<std::string> options, int host_index) const {
    options.insert(options.begin(), {"prune", get_cache(host_index)});
    return options;
  }

  // A pruner keeps open files.
  ProcessResult run_pruner(std::vector<std::string> options, int host_index = 1) const {
    cluster_->wait_for_open_file_count(0);
    return run_poolfs(make_command(std::move(options), host_index));
  }

  // Expects success, and returns the standard output.
  std::string prune_cache(std::vector<std::string> options, int host_index = 1) const {
    const ProcessResult result = run_pruner(std::move(options), host_index);
    EXPECT_EQ(result.exit_status, 0) << result.standard_error;
    return result.standard_output;
  }

  // Counts neither orphans nor the reservations of idle hosts as used.
  double measure_free_percent(Usage SpaceUsage::*resource) const {
    Usage usage;
    for (int host_index = 0; host_index < cluster_->get_host_count(); ++host_index) {
      const FileDescriptor cache(open(get_cache(host_index).c_str(), O_RDONLY | O_CLOEXEC));
      REQUIRE(fuse::reclaim_space(cache.get()));
      usage = REQUIRE(fuse::get_space_usage(cache.get())).*resource;
    }
    return 100 - 100 * static_cast<double>(usage.used) / static_cast<double>(usage.capacity);
  }

  // A remote host may refill a reservation in the background during one measurement.
  void expect_free_percent(Usage SpaceUsage::*resource, double minimum,
                           double maximum = 100) const {
    double percent = 0;
    EXPECT_TRUE(wait_until([&] {
      percent = measure_free_percent(resource);
      return percent >= minimum;
    })) << percent
        << " is below " << minimum;
    EXPECT_LE(percent, maximum);
  }

  TestCluster* cluster_ = nullptr;
  std::unique_ptr<PoolContext> pool_context_;
  std::unique_ptr<ReconnectingConnection> connection_;
};

}  // namespace poolfs::test
