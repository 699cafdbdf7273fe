// One client's access to the cache under test: through a directory, over HTTP or over gRPC.
#pragma once

#include <memory>

#include "tools/bench/patterns/access_pattern.h"

namespace poolfs::bench {

// An absent file is ENOENT, and a lost daemon or server is ENOTCONN.
class Target {
 public:
  virtual ~Target() = default;

  // Is called first, and after ENOTCONN. A directory must contain `required_name`.
  virtual Result<void> open_root(const std::string& required_name) = 0;
  virtual Result<void> ensure_directory(const std::string& /*path*/) { return {}; }

  // As in AccessPattern.
  virtual Result<void> store_entry(const Entry& entry, Operation operation,
                                   const EntryName& temporary_name) = 0;
  virtual Result<void> fetch_entry(Entry& entry) = 0;
  virtual Result<void> probe_entry(Entry& entry) = 0;

  virtual bool has_file(const std::string& path) = 0;
  virtual Result<void> remove_file(const std::string& path) = 0;
};

// `location` is a directory, a gRPC URL, or comma-separated HTTP URLs over which the paths are
// hashed. Does no I/O.
Result<std::unique_ptr<Target>> make_target(const std::string& location, const Workload& workload,
                                            const AccessPattern& pattern);

}  // namespace poolfs::bench
