#include "support/test_pool.h"

#include <gmock/gmock.h>

#include <csignal>
#include <cstring>
#include <random>

#include "admin/mkfs/format_pool.h"
#include "admin/pool_member.h"
#include "common/os/environment.h"
#include "host/host_table.h"
#include "image/image_writer.h"
#include "image/source_directory.h"
#include "pool/mapped/mapped_pool.h"
#include "support/commands.h"
#include "support/result_assertions.h"

namespace poolfs::test {
namespace {

// Unlike make_pool(), accepts the options that shrink the table, removal logs and extent nodes.
void create_pool_file(const std::filesystem::path& path, const TestPoolOptions& options) {
  const std::filesystem::path base_directory = path.parent_path() / "base";
  std::filesystem::create_directory(base_directory);
  std::filesystem::permissions(base_directory, std::filesystem::perms{0755});
  if (options.populate_base) options.populate_base(base_directory);
  const ImagePlan plan =
      REQUIRE(scan_source_directory(base_directory, {.sealed_paths = options.sealed_paths}));

  const std::shared_ptr<Pool> pool = REQUIRE(MappedPool::create_file(path, options.size));
  FormatOptions format = options.format;
  format.image_size = plan.get_size();
  format.is_zero_filled = true;
  REQUIRE(format_pool(pool, format, [&](Region image) { return write_image(plan, *pool, image); }));
}

}  // namespace

void PrintTo(Backend backend, std::ostream* stream) {
  *stream << (backend == Backend::kMapped ? "mmap" : "tcp");
}

TestPool::TestPool(Backend backend, const TestPoolOptions& options)
    : location_(directory_.get_path() / "pool") {
  create_pool_file(location_, options);
  if (backend == Backend::kTcp) {
    server_ = spawn_poolfs({"serve", location_, "--listen", "127.0.0.1:0", "--threads", "2"});
    location_ = wait_for_server_url(*server_);
  }
}

TestPool::~TestPool() {
  remove_host_state_files(directory_.get_path() / "pool");
  if (!server_) return;
  server_->send_signal(SIGTERM);
  const auto result = server_->wait_for_exit(kCommandTimeout);
  EXPECT_TRUE(result && result->exit_status == 0) << server_->read_standard_error();
}

std::shared_ptr<Pool> TestPool::open() const { return REQUIRE(open_pool(location_)); }

TestHost TestPool::join_host(const FileSystemOptions& options) const {
  return TestHost(REQUIRE(FileSystem::join(open(), options)));
}

std::shared_ptr<Pool> TestPool::open_mapped() const {
  return REQUIRE(open_pool(directory_.get_path() / "pool"));
}

TestHost TestPool::join_mapped_host(const FileSystemOptions& options) const {
  return TestHost(REQUIRE(FileSystem::join(open_mapped(), options)));
}

PoolStatus TestPool::read_status() const { return REQUIRE(read_pool_status(open())); }

HostState TestPool::read_host_state(uint32_t host_index) const {
  for (const HostStatus& host : read_status().hosts) {
    if (host.index == host_index) return host.state;
  }
  return HostState::kFree;
}

CheckReport TestPool::check_exactly() const {
  CheckReport report = REQUIRE(check_pool(open()));
  EXPECT_TRUE(report.is_exact);
  EXPECT_THAT(report.errors, testing::IsEmpty());
  for (const HeapAccount& heap :
       {report.data_blocks, report.records, report.word_lines, report.listing_pages}) {
    EXPECT_EQ(heap.capacity, heap.free + heap.reserved + heap.retired + heap.orphaned + heap.live);
  }
  return report;
}

void remove_host_state_files(const std::filesystem::path& pool_path) {
  const auto pool_context = open_pool(pool_path).and_then(
      [](const auto& pool) { return attach_member(pool, get_system_environment()); });
  if (!pool_context) return;
  ReconnectingConnection connection(**pool_context);
  for (const HostWords& host : load_host_table(connection).value_or(std::vector<HostWords>())) {
    get_system_environment().remove_liveness_evidence(host.get_record().incarnation);
  }
}

std::string generate_content(uint64_t seed, size_t size) {
  std::mt19937_64 random(seed);
  std::string content(size + sizeof(uint64_t), '\0');
  for (size_t offset = 0; offset < size; offset += sizeof(uint64_t)) {
    const uint64_t value = random();
    std::memcpy(&content[offset], &value, sizeof(value));
  }
  content.resize(size);
  return content;
}

}  // namespace poolfs::test
