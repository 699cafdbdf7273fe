#include <fmt/ranges.h>
#include <unistd.h>

#include "cli/command.h"
#include "cli/progress_line.h"
#include "cli/report_output.h"
#include "common/units.h"
#include "poolfs/admin.h"
#include "tools/image/image_commands.h"

namespace poolfs {
namespace {

struct ImageArguments {
  PoolArguments pool;
  std::string path;
  std::string source;
  bool is_json = false;
  ImageRemovalOptions removal;
};

Result<std::unique_ptr<FileSystem>> join_pool(const PoolArguments& pool, std::string_view command,
                                              const FileSystemOptions& options = {}) {
  auto file_system = TRY(FileSystem::join(TRY(open_pool_with_timeout(pool)), options));
  TRY(file_system->set_description(fmt::format("poolfs image {}", command)));
  return file_system;
}

// Calls `run_command` with a ReportProgress, and names the image in an error.
auto run_with_progress(const ImageArguments& arguments, std::string_view verb,
                       const auto& run_command) {
  ProgressLine line;
  auto result = run_command([&](const std::string& text) { line.show_text(text); });
  line.clear_line();
  if (!result)
    result = add_error_context(fmt::format("cannot {} {}", verb, arguments.path), result.error());
  return result;
}

uint64_t get_stored_size(const ImageRecord& image) { return image.block_count * kBlockSize; }

const char* get_state_name(ImageState state) {
  static constexpr std::array kNames = {"attached", "retiring", "revoked"};
  return kNames.at(static_cast<size_t>(state));
}

Result<int> run_add(const ImageArguments& arguments) {
  if (arguments.source == "-" && isatty(STDIN_FILENO) != 0)
    return make_error(EINVAL, "standard input must be a file or a pipe, such as `< image.tar`");
  const auto file_system = TRY(join_pool(arguments.pool, "add"));
  const ImageRecord image =
      TRY(run_with_progress(arguments, "add", [&](const ReportProgress& report) {
        return add_image_at_path(*file_system, arguments.path, arguments.source, report);
      }));
  fmt::print("added {}: {} inodes, {}\n", arguments.path, image.inode_count,
             format_size(get_stored_size(image)));
  return kExitSuccess;
}

void print_json_images(std::span<const ImageStatus> statuses) {
  auto images = nlohmann::ordered_json::array();
  for (const ImageStatus& status : statuses) {
    auto hosts = nlohmann::ordered_json::array();
    for (const ImageUser& user : status.users)
      hosts.push_back({{"index", user.host_index}, {"state", get_host_state_name(user.state)}});
    images.push_back({{"path", status.path},
                      {"index", status.record.index},
                      {"state", get_state_name(status.record.state)},
                      {"size", get_stored_size(status.record)},
                      {"inode_count", status.record.inode_count},
                      {"hosts", hosts},
                      {"mount_machines", status.holder_names}});
  }
  print_json_line({{"images", images}});
}

void print_image_table(std::span<const ImageStatus> statuses) {
  constexpr std::string_view kRow = "{:>5}  {:<8}  {:>10}  {:>8}  {:>6}  {:<24}  {}\n";
  fmt::print(kRow, "INDEX", "STATE", "SIZE", "INODES", "MOUNTS", "PATH", "HOSTS");
  for (const ImageStatus& status : statuses) {
    std::vector<std::string> hosts;
    for (const auto& [index, state] : status.users) {
      hosts.push_back(state == HostState::kLive
                          ? std::to_string(index)
                          : fmt::format("{} ({})", index, get_host_state_name(state)));
    }
    fmt::print(kRow, status.record.index, get_state_name(status.record.state),
               format_size(get_stored_size(status.record)), status.record.inode_count,
               status.holder_names.size(), escape_control_characters(status.path),
               hosts.empty() ? "-" : fmt::format("{}", fmt::join(hosts, ", ")));
  }
}

Result<int> run_list(const ImageArguments& arguments) {
  const auto file_system = TRY(join_pool(arguments.pool, "list", {.is_read_only = true}));
  const std::vector<ImageStatus> statuses = TRY(list_image_statuses(*file_system));
  arguments.is_json ? print_json_images(statuses) : print_image_table(statuses);
  return kExitSuccess;
}

Result<int> run_remove(const ImageArguments& arguments) {
  const auto file_system = TRY(join_pool(arguments.pool, "remove"));
  const std::vector<std::string> machines =
      TRY(run_with_progress(arguments, "remove", [&](const ReportProgress& report) {
        return remove_image_at_path(*file_system, arguments.path, arguments.removal, report);
      }));
  if (machines.empty()) {
    fmt::print("removed {}\n", arguments.path);
  } else {
    fmt::print(
        "revoked {}: its space is free, but its name stays reserved, since failed mounts on these "
        "machines may have cached it: {}\nThe name is removed when each of them mounts the pool "
        "again. If those mounts are gone for good, repeat the command with --lost-mounts-gone\n",
        arguments.path, escape_control_characters(fmt::format("{}", fmt::join(machines, ", "))));
  }
  return kExitSuccess;
}

void define_image(CLI::App& program) {
  const std::string add_example =
      "poolfs image add /dev/shm/pool images/gcc-14.3 /srv/gcc\n"
      "git archive HEAD | poolfs image add /dev/shm/pool images/src-0110 -";
  CLI::App& image = add_command(
      program, "image", "Add and remove sealed trees while hosts use the pool", add_example);
  image.require_subcommand(1);
  auto arguments = std::make_shared<ImageArguments>();
  const auto add_path_arguments = [&](CLI::App& command) {
    add_pool_arguments(command, arguments->pool);
    command.add_option("PATH", arguments->path, "The image's path from the root of the pool")
        ->required();
  };

  CLI::App& add = add_command(image, "add",
                              "Copy a tree into the pool as an image, which is immutable and "
                              "appears at once. Its parent directory must be pinned",
                              add_example);
  add_path_arguments(add);
  add.add_option("SOURCE", arguments->source,
                 "A directory, a tar file, or - for a tar stream on standard input. A tar stream "
                 "may be compressed with gzip, bzip2, xz, zstd or lz4")
      ->required();
  set_action(add, [arguments] { return run_add(*arguments); });

  CLI::App& list = add_command(image, "list", "Show the images, and the hosts that use them",
                               "poolfs image list /dev/shm/pool");
  add_pool_arguments(list, arguments->pool);
  list.add_flag("--json", arguments->is_json, "Print one JSON object");
  set_action(list, [arguments] { return run_list(*arguments); });

  CLI::App& remove =
      add_command(image, "remove", "Remove an image and free its space, once no host uses it",
                  "poolfs image remove /dev/shm/pool images/gcc-14.2 --idle 10m --timeout 1h");
  add_path_arguments(remove);
  add_duration_option(
      remove, "--idle", arguments->removal.idle_time,
      "A mount releases the image once it has had no open file or directory there for this long");
  add_duration_option(
      remove, "--timeout", arguments->removal.timeout,
      "Fail if a host still uses the image after this time. The image then stays usable");
  remove.add_flag("--lost-mounts-gone", arguments->removal.are_lost_mounts_gone,
                  "State that the mounts of the failed hosts are gone, as after a power loss. One "
                  "that still exists may go on resolving the removed name");
  set_action(remove, [arguments] { return run_remove(*arguments); });
}

const CommandRegistration kRegistration(define_image);

}  // namespace
}  // namespace poolfs
