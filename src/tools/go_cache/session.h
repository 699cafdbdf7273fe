#pragma once

#include <istream>
#include <ostream>

#include "tools/go_cache/remote_store.h"

namespace poolfs::go_cache {

// Serves the requests of one `go` command, until it sends "close" or closes `input`. Every upload
// has ended before the response to "close".
Result<void> serve_session(std::istream& input, std::ostream& output, LocalStore& local_store,
                           RemoteStore& remote_store);

}  // namespace poolfs::go_cache
