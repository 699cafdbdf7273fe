// What `mkfs`, `serve --machines` and `cluster up` share.
#pragma once

#include "cli/command.h"
#include "poolfs/make_pool.h"

namespace poolfs {

// A nonzero options.size is the default of --size. `options` must outlive parsing.
void add_mkfs_options(CLI::App& command, MakePoolOptions& options);

void add_temporary_option(CLI::App& command, bool& is_temporary);
// Fails if logind would delete `path` at the user's last logout. The error suggests --temporary.
Result<void> check_pool_survives_logout(const std::filesystem::path& path);

// Calls make_pool(), and shows its progress on stderr.
Result<void> run_mkfs(const std::filesystem::path& path, MakePoolOptions options);

}  // namespace poolfs
