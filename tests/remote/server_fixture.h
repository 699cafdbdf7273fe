#pragma once

#include <gmock/gmock.h>

#include <string>

#include "pool/remote/remote_pool.h"
#include "server/memory_server.h"
#include "support/anonymous_pool.h"
#include "support/reserved_port.h"
#include "support/result_assertions.h"

namespace poolfs::test {

// A memory server in this process, on a zero-filled anonymous pool.
class ServerFixture : public testing::Test {
 protected:
  static constexpr uint64_t kPoolSize = uint64_t{16} << 20;

  void SetUp() override { restart_server(); }

  // Applies `options_`, and keeps the address of the previous server.
  void restart_server() {
    server_.reset();
    server_ = REQUIRE(MemoryServer::start(memory_, options_));
  }

  std::string copy_pool() const {
    std::string content(memory_->get_size(), '\0');
    auto read = PoolOperation::make_read({}, std::as_writable_bytes(std::span(content)));
    REQUIRE(memory_->get_memory().execute({&read, 1}));
    // The server renews its dirty flag at any time.
    if (options_.is_formatted) content.erase(to_integer(kDirtyFlagOffset), sizeof(Word));
    return content;
  }

  bool is_pool_zero() const { return copy_pool().find_first_not_of('\0') == std::string::npos; }

  std::shared_ptr<MappedPool> memory_ = REQUIRE(create_anonymous_pool(kPoolSize));
  ReservedPort port_;
  // With one thread, a connection that could delay another one does.
  ServerOptions options_{.listen_address = port_.get_address(), .thread_count = 1};
  std::unique_ptr<MemoryServer> server_;
};

inline std::unique_ptr<PoolConnection> open_connection(Pool& pool, uint64_t incarnation) {
  std::unique_ptr<PoolConnection> connection = pool.create_connection(incarnation);
  REQUIRE(connection->reconnect({}));
  return connection;
}

// Stores `value` in the first word of the pool.
inline Result<size_t> store_value(PoolConnection& connection, uint64_t value,
                                  const std::stop_token& stop_token = {}) {
  auto store = PoolOperation::make_store({}, {.value = value});
  return connection.execute({&store, 1}, stop_token);
}

}  // namespace poolfs::test
