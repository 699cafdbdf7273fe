// The manual and the shell completion, derived from the command definitions.
#pragma once

#include <string>
#include <vector>

namespace CLI {
class App;
}

namespace poolfs {

struct OptionReference {
  std::string name;   // "--size", or "POOL" for a positional argument.
  std::string value;  // "SIZE" or "mmap|tcp". Empty for a flag and a positional argument.
  std::string description;
  std::vector<std::string> choices;

  std::string get_usage() const { return value.empty() ? name : name + " " + value; }
  bool operator==(const OptionReference&) const = default;
};

struct CommandReference {
  std::string name;  // "poolfs cluster up".
  std::string synopsis;
  std::string description;
  std::vector<std::string> examples;
  std::vector<OptionReference> options;
  std::vector<std::string> subcommand_names;
};

// Returns `program` and its subcommands, each before its own subcommands.
std::vector<CommandReference> describe_commands(const CLI::App& program);

std::string format_bash_completion(const std::vector<CommandReference>& commands);
std::string format_man_page(const std::vector<CommandReference>& commands);
std::string format_markdown(const std::vector<CommandReference>& commands);

}  // namespace poolfs
