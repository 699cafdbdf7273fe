#include "upgrade_fixture.h"

#include <sstream>

#include "admin/admin.h"
#include "common/bits.h"
#include "manifest.h"
#include "support/commands.h"
#include "support/result_assertions.h"

namespace poolfs::test {
namespace {

std::filesystem::path get_variant_path(const std::string& variant, const std::string& extension) {
  return get_fixture_path(1, variant.empty() ? extension : variant + "." + extension);
}

// Removes the hosts, their locks, and the units that they had reserved or retired.
std::string remove_host_state(const std::string& manifest) {
  std::istringstream lines(manifest);
  std::string result;
  for (std::string line; std::getline(lines, line);) {
    if (line.starts_with("host ")) continue;
    if (line.starts_with("heap ")) line.erase(0, line.find("orphaned="));
    result += line.substr(0, line.find(" lock=")) + '\n';
  }
  return result;
}

// A name that outgrows its record moves to the data heap, so only the sum of both heaps is kept.
std::string sum_live_units(std::string manifest) {
  uint64_t live_count = 0;
  for (int heap = 0; heap < 2; ++heap) {
    const size_t start = manifest.find(" live=");
    const size_t size = manifest.find('\n', start) - start;
    live_count += std::stoull(manifest.substr(manifest.find('=', start) + 1, size));
    manifest.erase(start, size);
  }
  return fmt::format("live records and blocks={}\n{}", live_count, manifest);
}

}  // namespace

std::string read_version1_bytes(const std::string& variant) {
  return run_shell_checked(R"(gzip -dc "$1")", {get_variant_path(variant, "pool.gz")});
}

std::shared_ptr<BufferPool> load_version1_pool(const std::string& variant) {
  const std::string bytes = read_version1_bytes(variant);
  auto pool = std::make_shared<BufferPool>(PoolContent(bytes.size() / sizeof(Word)));
  copy_bytes(std::as_bytes(std::span(bytes)), pool->get_bytes());
  return pool;
}

Result<UpgradeReport> upgrade_with_fencing(const std::shared_ptr<Pool>& pool, uint64_t seed) {
  SeededEnvironment environment(seed, Liveness::kUnknown);
  return upgrade_pool(pool, {.should_fence_hosts = true}, environment);
}

void expect_upgraded_manifest(const std::shared_ptr<Pool>& pool, const std::string& variant) {
  const std::string manifest = describe_pool(pool);
  EXPECT_EQ(manifest.find("\nhost "), std::string::npos);
  EXPECT_EQ(manifest.find("lock="), std::string::npos);
  EXPECT_EQ(sum_live_units(remove_host_state(manifest)),
            sum_live_units(remove_host_state(read_file(get_variant_path(variant, "manifest")))));
}

class ObservedPool::Connection final : public PoolConnection {
 public:
  explicit Connection(const ObservedPool& owner) : owner_(owner) {}

  Result<size_t> execute(std::span<PoolOperation> batch,
                         const std::stop_token& /*stop_token*/) override {
    using enum PoolOperation::Kind;
    size_t failed_index = batch.size();
    for (size_t index = 0; index < batch.size(); ++index) {
      const PoolOperation::Kind kind = batch[index].kind;
      const bool is_change = kind == kWrite || kind == kStore || kind == kCas;
      if (is_change && failed_index < index) continue;
      if (kind == kWrite) {
        PoolOperation first_half = batch[index];
        first_half.length /= 2;
        TRY(owner_.pool_->execute({&first_half, 1}));
        owner_.observer_();
      }
      if (TRY(owner_.pool_->execute(batch.subspan(index, 1))) == 0) {
        failed_index = std::min(failed_index, index);
      }
      if (is_change) owner_.observer_();
    }
    return failed_index;
  }
  Result<void> reconnect(const std::stop_token& /*stop_token*/) override { return {}; }

 private:
  const ObservedPool& owner_;
};

std::unique_ptr<PoolConnection> ObservedPool::create_connection(uint64_t /*incarnation*/) {
  return std::make_unique<Connection>(*this);
}

}  // namespace poolfs::test
