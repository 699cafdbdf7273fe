#include <gmock/gmock.h>

#include <sstream>

#include "support/commands.h"
#include "support/paths.h"

namespace poolfs {
namespace {

using testing::HasSubstr;
using Arguments = std::vector<std::string>;

// Returns `command` and, recursively, the subcommands that its --help lists.
std::vector<Arguments> list_commands(const Arguments& command = {}) {
  std::vector<Arguments> commands = {command};
  Arguments arguments = command;
  arguments.emplace_back("--help");
  std::istringstream help(run_poolfs_checked(arguments));
  std::string line;
  while (std::getline(help, line) && line != "Subcommands:") continue;
  while (std::getline(help, line) && !line.empty()) {
    if (line.at(2) == ' ') continue;
    std::istringstream(line) >> arguments.back();
    std::ranges::copy(list_commands(arguments), std::back_inserter(commands));
  }
  return commands;
}

ProcessResult run_with_argument(Arguments command, const std::string& argument) {
  command.push_back(argument);
  return run_poolfs(command);
}

TEST(Usage, EveryCommandHasHelpWithAnExample) {
  const std::vector<Arguments> commands = list_commands();
  ASSERT_THAT(commands, testing::Contains(Arguments{"cluster", "up"}));
  for (const Arguments& command : commands) {
    const std::string help = run_with_argument(command, "--help").standard_output;
    const size_t position = help.find("\nExample:\n");
    ASSERT_NE(position, std::string::npos) << help;
    EXPECT_THAT(help.substr(position), HasSubstr(command.empty() ? "poolfs" : command.back()));
  }
}

TEST(Usage, EveryCommandNamesAnUnknownOption) {
  for (const Arguments& command : list_commands()) {
    const ProcessResult result = run_with_argument(command, "--no-such-option");
    EXPECT_EQ(result.exit_status, 2) << testing::PrintToString(command);
    EXPECT_THAT(result.standard_error, HasSubstr("--no-such-option"));
  }
}

TEST(Usage, EveryCommandNamesAMissingArgument) {
  for (const Arguments& command : list_commands()) {
    const ProcessResult result = run_poolfs(command);
    EXPECT_EQ(result.exit_status, 2) << testing::PrintToString(command);
    EXPECT_THAT(result.standard_error, testing::ContainsRegex("[A-Za-z]+ is required"));
  }
}

TEST(Usage, WrongValuesAreNamed) {
  const TemporaryDirectory directory;
  const std::string path = directory.get_path() / "absent";
  const std::vector<std::pair<Arguments, std::string>> cases = {
      {{"mkfss"}, "'mkfss'"},
      {{"mkfs", path, "--size", "8X"}, "--size: '8X' is not a size"},
      {{"mkfs", path, "--size", "64M", "--lease", "soon"}, "--lease: 'soon' is not a duration"},
      {{"mkfs", path, "--size", "64M", "--base", directory.get_path(), "--seal", ""},
       "'--seal' is empty"},
      {{"mkfs", "/dev/poolfs-absent-device"}, "no such DAX device"},
      {{"serve", path, "--token-file", ""}, "'--token-file' is empty"},
      {{"mount", path, path, "--reconnect-timeout", "0"}, "at least 1s nor \"never\""},
      {{"status", directory.get_path()}, "is a directory, not a pool"},
      {{"cluster", "up", path}, "--hosts is required"},
      {{"cluster", "up", path, "--hosts", "0"}, "--hosts"},
      {{"cluster", "up", path, "--hosts", "2", "--transport", "udp"}, "udp"},
      {{"cluster", "up", path, "--hosts", "010", "--max-hosts", "8"}, "10 exceeds --max-hosts 8"},
      {{"cluster", "restart", path}, "--host or --server"},
      {{"cluster", "down", path}, "no cluster"},
      {{"status", path}, path},
      {{"fsck", path}, path},
      {{"mount", path, directory.get_path()}, path}};
  for (const auto& [arguments, expected_message] : cases) {
    const ProcessResult result = run_poolfs(arguments);
    EXPECT_NE(result.exit_status, 0) << expected_message;
    EXPECT_THAT(result.standard_error, HasSubstr(expected_message));
  }
  EXPECT_TRUE(is_empty(directory.get_path()));
}

TEST(Usage, FailsIfStandardOutputCannotBeWritten) {
  const TemporaryDirectory directory;
  const ProcessResult result = run_shell(R"("$1" mkfs "$2" --size 8M; "$1" fsck "$2" >/dev/full)",
                                         {get_poolfs_binary(), directory.get_path() / "pool"});
  EXPECT_EQ(result.exit_status, 1);
  EXPECT_THAT(result.standard_error, HasSubstr("cannot write to standard output"));
}

TEST(Usage, CommandReferenceIsCurrent) {
  EXPECT_TRUE(run_poolfs_checked({"generate", "markdown"}) ==
              read_file(get_source_directory() / "docs/reference/commands.md"))
      << "docs/reference/commands.md is out of date: run ./dev docs";
}

std::string complete_words(Arguments words) {
  words.insert(words.begin(), get_poolfs_binary());
  return run_shell_checked(R"(
      source <("$1" generate bash)
      COMP_WORDS=("$@") COMP_CWORD=$(($# - 1))
      _poolfs
      echo -n "${COMPREPLY[*]}")",
                           words);
}

TEST(Usage, BashCompletesCommandsOptionsAndChoices) {
  EXPECT_EQ(complete_words({"clu"}), "cluster");
  EXPECT_EQ(complete_words({"cluster", ""}), "up restart down");
  EXPECT_EQ(complete_words({"cluster", "up", "a'$(b)]", "--tr"}), "--transport");
  EXPECT_EQ(complete_words({"cluster", "up", "--transport", ""}), "mmap tcp");
  EXPECT_EQ(complete_words({"generate", "ma"}), "man markdown");
  EXPECT_EQ(complete_words({"mkfs", ""}), "");
}

}  // namespace
}  // namespace poolfs
