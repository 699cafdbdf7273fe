// A pool for library tests. Failures throw std::runtime_error.
#pragma once

#include <functional>
#include <memory>
#include <ostream>

#include "common/os/child_process.h"
#include "format/format_options.h"
#include "poolfs/admin.h"
#include "support/paths.h"
#include "support/test_host.h"

namespace poolfs::test {

enum class Backend { kMapped, kTcp };

void PrintTo(Backend backend, std::ostream* stream);

struct TestPoolOptions {
  uint64_t size = uint64_t{128} << 20;
  FormatOptions format{};
  // Fills the directory that becomes the base image.
  std::function<void(const std::filesystem::path&)> populate_base{};
  std::vector<std::string> sealed_paths{};
};

// A pool file, and for Backend::kTcp a memory server. It must outlive its hosts.
class TestPool {
 public:
  TestPool(Backend backend, const TestPoolOptions& options);
  ~TestPool();

  // Every call creates a mapping or a client of its own.
  std::shared_ptr<Pool> open() const;
  TestHost join_host(const FileSystemOptions& options = {.has_maintenance_thread = false}) const;
  // These map the pool file whatever the backend is, for setup and checks that need many
  // operations.
  std::shared_ptr<Pool> open_mapped() const;
  TestHost join_mapped_host(const FileSystemOptions& options = {
                                .has_maintenance_thread = false}) const;

  PoolStatus read_status() const;
  HostState read_host_state(uint32_t host_index) const;
  // Fails the test unless the check is exact and finds no error. No host may be writing.
  CheckReport check_exactly() const;

 private:
  TemporaryDirectory directory_;
  // A separate process: tests fork, and a server thread could hold a sanitizer's allocator lock.
  std::unique_ptr<ChildProcess> server_;
  std::string location_;
};

// Removes the state files of the pool's hosts. Call before deleting a pool, since nobody recovers
// its killed hosts afterwards. Ignores a missing or damaged pool.
void remove_host_state_files(const std::filesystem::path& pool_path);

// Returns `size` pseudo-random bytes that depend only on `seed`. A shorter result is a prefix of a
// longer one.
std::string generate_content(uint64_t seed, size_t size);

}  // namespace poolfs::test
