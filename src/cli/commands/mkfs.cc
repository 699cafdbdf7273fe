#include <spdlog/spdlog.h>

#include "cli/mkfs_options.h"
#include "common/units.h"
#include "poolfs/admin.h"
#include "txn/connection/reconnecting_connection.h"

namespace poolfs {
namespace {

struct MkfsArguments {
  std::string path;
  MakePoolOptions options;
  uint32_t member_index = 0;
  PoolArguments other_member;
  bool is_temporary = false;
};

void describe_member(const std::string& path, const Superblock& superblock) {
  const auto& [geometry, member_index, reserved] = superblock.label;
  if (superblock.is_partitioned()) {
    return fmt::print(
        "{0} to {0}{1}: {2} partitions of {3}, each with {4} for data, up to {5} hosts\n"
        "Serve each file on its machine, and list the servers in this order in the pool's URL.\n",
        path, geometry.member_count - 1, geometry.member_count,
        format_size(superblock.get_file_size()),
        format_size(superblock.partitions.data_block_count * kBlockSize),
        superblock.geometry.max_hosts);
  }
  fmt::print("{}: member {} of {}, with {} of a {} pool that has {} for data\n", path, member_index,
             geometry.member_count, format_size(superblock.get_file_size()),
             format_size(superblock.geometry.pool_size), format_size(geometry.region.size));
  if (member_index != 0) return;
  fmt::print(
      "Serve this file. Then create each member K from 1 to {}, of {}, on its machine:\n"
      "  poolfs mkfs POOL --member K --of tcp://HOST0:PORT --token-file FILE\n",
      geometry.member_count - 1, format_size(geometry.get_member_size(1)));
}

Result<int> make_and_describe_pool(const MkfsArguments& arguments) {
  if (!arguments.is_temporary) TRY(check_pool_survives_logout(arguments.path));
  if (arguments.member_index == 0) {
    TRY(run_mkfs(arguments.path, arguments.options));
  } else {
    TRY(make_pool_member(arguments.path, *TRY(open_pool_with_timeout(arguments.other_member)),
                         arguments.member_index, arguments.options.should_overwrite));
  }
  const auto pool = TRY(open_pool(arguments.path));
  if (const Superblock superblock = TRY(fetch_unchecked_superblock(*pool));
      superblock.is_member()) {
    describe_member(arguments.path, superblock);
    return kExitSuccess;
  }
  const PoolStatus status = TRY(read_pool_status(pool));
  fmt::print("{}: {} pool with a base image of {}, {} for data, {} records, up to {} hosts\n",
             arguments.path, format_size(status.pool_size), format_size(status.image_size),
             format_size(status.space.data_blocks.capacity * kBlockSize),
             status.space.records.capacity, status.max_hosts);
  return kExitSuccess;
}

void add_member_options(CLI::App& command, MkfsArguments& arguments) {
  const std::vector<CLI::Option*> pool_options = command.get_options([](const CLI::Option* option) {
    return option->nonpositional() && option->get_expected_min() > 0;
  });
  CLI::Option* member =
      add_count_option(command, "--member", arguments.member_index, {1, kMaxMemberCount - 1},
                       "Create member K of a striped pool, whose member 0 was made with --servers")
          ->type_name("K");
  CLI::Option* other_member = command
                                  .add_option("--of", arguments.other_member.location,
                                              "The file or tcp://HOST:PORT of member 0")
                                  ->type_name("POOL")
                                  ->needs(member);
  member->needs(other_member);
  add_token_option(command, arguments.other_member.options)->needs(other_member);
  command.parse_complete_callback([member, pool_options] {
    for (const CLI::Option* option : pool_options) {
      if (*member && *option) throw CLI::ExcludesError(member->get_name(), option->get_name());
    }
  });
}

void define_mkfs(CLI::App& program) {
  auto arguments = std::make_shared<MkfsArguments>();
  CLI::App& command =
      add_command(program, "mkfs", "Create a pool",
                  "poolfs mkfs /dev/shm/pool --size 8G\n"
                  "poolfs mkfs /dev/dax0.0 --base /srv/sysroot --seal usr --max-entries 20M\n"
                  "poolfs mkfs /dev/shm/pool --size 64G --servers 2\n"
                  "poolfs mkfs /dev/shm/pool --member 1 --of tcp://cache0:7468 --token-file token");
  command.add_option("POOL", arguments->path, "Pool file to create, or DAX device")->required();
  add_mkfs_options(command, arguments->options);
  add_member_options(command, *arguments);
  add_temporary_option(command, arguments->is_temporary);
  set_action(command, [arguments] { return make_and_describe_pool(*arguments); });
}

const CommandRegistration kRegistration(define_mkfs);

}  // namespace
}  // namespace poolfs
