#pragma once

#include <linux/fuse.h>

#include "frontend/run/client/client.h"
#include "frontend/run/server/call_counts.h"
#include "support/result_assertions.h"
#include "support/system_calls.h"
#include "support/test_cluster.h"

namespace poolfs::test {

using run::CallRoute;
using run::Handle;
using run::kFallback;
using run::Operation;

inline run::Path from_root(std::string_view text) { return {FUSE_ROOT_ID, text}; }

uint64_t get_node_id(const Path& path);
run::CallCounts get_call_counts(const Path& mount);

// A Client that is connected to `directory` if the daemon accepts it.
class TestClient : public run::Client {
 public:
  explicit TestClient(const Path& directory);
  TestClient(const TestClient&) = delete;
  TestClient& operator=(const TestClient&) = delete;
  ~TestClient() { disconnect(); }

  bool is_connected() const { return get_descriptor() >= 0; }
  int try_stat(run::Path path);
  // Opens and closes `path`.
  int try_open(run::Path path);
  // Looks up the reopen name of `handle` in `directory`. Returns whether the daemon accepts it.
  bool request_reopen(Handle& handle, const Path& directory);

  // These throw if a call fails or falls back.
  Handle open_handle(std::string_view path);
  std::string read_text(Handle& handle, size_t max_size = 1 << 16);
  // Uses the mount.
  void publish_object(const std::string& path, std::string_view content) const;
  // Opens, reads and closes `path`. Returns nothing for ENOENT.
  std::optional<std::string> fetch_object(std::string_view path);

 private:
  const Path directory_;
};

}  // namespace poolfs::test
