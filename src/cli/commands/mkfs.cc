#include <spdlog/spdlog.h>

#include "cli/mkfs_options.h"
#include "common/units.h"
#include "poolfs/admin.h"
#include "session/reconnecting_connection.h"

namespace poolfs {
namespace {

struct MkfsArguments {
  std::string path;
  MakePoolOptions options;
  bool is_temporary = false;
};

void describe_partitions(const std::string& path, const Superblock& superblock) {
  fmt::print(
      "{0} to {0}{1}: {2} partitions of {3}, each with {4} for data, up to {5} hosts\n"
      "Serve each file on its machine, and list the servers in this order in the pool's URL.\n",
      path, superblock.partitions.count - 1, superblock.partitions.count,
      format_size(superblock.get_file_size()),
      format_size(superblock.partitions.data_block_count * kBlockSize),
      superblock.geometry.max_hosts);
}

Result<int> make_and_describe_pool(const MkfsArguments& arguments) {
  if (!arguments.is_temporary) TRY(check_pool_survives_logout(arguments.path));
  TRY(run_mkfs(arguments.path, arguments.options));
  const auto pool = TRY(open_pool(arguments.path));
  if (const Superblock superblock = TRY(fetch_unchecked_superblock(*pool));
      superblock.is_partitioned()) {
    describe_partitions(arguments.path, superblock);
    return kExitSuccess;
  }
  const PoolStatus status = TRY(read_pool_status(pool));
  fmt::print("{}: {} pool with a base image of {}, {} for data, {} records, up to {} hosts\n",
             arguments.path, format_size(status.pool_size), format_size(status.image_size),
             format_size(status.space.data_blocks.capacity * kBlockSize),
             status.space.records.capacity, status.max_hosts);
  return kExitSuccess;
}

void define_mkfs(CLI::App& program) {
  auto arguments = std::make_shared<MkfsArguments>();
  CLI::App& command =
      add_command(program, "mkfs", "Create a pool",
                  "poolfs mkfs /dev/shm/pool --size 8G\n"
                  "poolfs mkfs /dev/dax0.0 --base /srv/sysroot --seal usr --max-entries 20M\n"
                  "poolfs mkfs /dev/shm/pool --size 64G --partitions 2");
  command.add_option("POOL", arguments->path, "Pool file to create, or DAX device")->required();
  add_mkfs_options(command, arguments->options);
  add_temporary_option(command, arguments->is_temporary);
  set_action(command, [arguments] { return make_and_describe_pool(*arguments); });
}

const CommandRegistration kRegistration(define_mkfs);

}  // namespace
}  // namespace poolfs
