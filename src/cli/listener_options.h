// The options that `mount` and `gateway` share.
#pragma once

#include "cli/command.h"
#include "frontend/access/options.h"
#include "frontend/grpc/options.h"
#include "frontend/http/options.h"

namespace poolfs {

void add_http_options(CLI::App& command, http::Options& options, http::Options& read_only_options);
void add_grpc_options(CLI::App& command, rpc::Options& options);
void add_access_options(CLI::App& command, AccessOptions& options);
void add_content_cache_option(CLI::App& command, uint64_t& size);

}  // namespace poolfs
