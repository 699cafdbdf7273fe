#pragma once

#include <linux/fuse.h>

#include "frontend/run/client/client.h"
#include "frontend/run/server/call_counts.h"
#include "support/result_assertions.h"
#include "support/system_calls.h"
#include "support/test_cluster.h"

namespace poolfs::test {

using run::CallRoute;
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
  const Path& get_directory() const { return directory_; }
  int try_stat(run::Path path);

  // Uses the mount.
  void publish_object(const std::string& path, std::string_view content) const;
  // Returns nothing for ENOENT. Throws if the call keeps falling back.
  std::optional<off_t> get_size(std::string_view path);

 private:
  const Path directory_;
};

}  // namespace poolfs::test
