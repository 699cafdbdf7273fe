#include "daemon/join_formatted_pool.h"

#include <spdlog/spdlog.h>

#include <thread>

#include "common/result.h"

namespace poolfs {

Result<std::unique_ptr<FileSystem>> join_formatted_pool(const std::shared_ptr<Pool>& pool,
                                                        const PoolOptions& pool_options,
                                                        const FileSystemOptions& options) {
  constexpr std::chrono::milliseconds kPollPeriod{250};
  const auto& timeout = pool_options.reconnect_timeout;
  const auto start_time = std::chrono::steady_clock::now();
  for (bool is_first = true;; is_first = false) {
    auto result = FileSystem::join(pool, options);
    if (result || result.error().code != EAGAIN ||
        (timeout && std::chrono::steady_clock::now() - start_time >= *timeout)) {
      return result;
    }
    if (is_first) spdlog::warn("{}; waiting", describe_error(result.error()));
    std::this_thread::sleep_for(kPollPeriod);
  }
}

}  // namespace poolfs
