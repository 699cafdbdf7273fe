#include "cli/reference.h"

#include <fmt/format.h>

#include <CLI/CLI.hpp>

namespace poolfs {
namespace {

std::vector<std::string> split_text(const std::string& text, char separator) {
  std::vector<std::string> parts;
  std::istringstream stream(text);
  for (std::string part; std::getline(stream, part, separator);) parts.push_back(part);
  return parts;
}

OptionReference describe_option(const CLI::Option& option) {
  OptionReference reference{option.get_name(), "", option.get_description(), {}};
  // CLI11 writes a type as NAME, then ":" and each validator, with a set of choices in braces.
  const std::string type = option.get_type_name();
  if (const size_t start = type.find('{'); start != std::string::npos) {
    for (const auto& choice : split_text(type.substr(start + 1, type.find('}') - start - 1), ',')) {
      reference.choices.push_back(choice.substr(0, choice.find("->")));
    }
  }
  const std::string choices = fmt::to_string(fmt::join(reference.choices, "|"));
  if (option.get_positional()) {
    if (!choices.empty()) reference.description += ": " + choices;
  } else if (option.get_items_expected_max() > 0) {
    const size_t name_end = type.find(':', type.starts_with("HOST") ? type.find("PORT") : 0);
    reference.value = choices.empty() ? type.substr(0, name_end) : choices;
  }
  if (!option.get_default_str().empty()) {
    reference.description += " (default: " + option.get_default_str() + ")";
  }
  return reference;
}

void append_commands(const CLI::App& command, const std::string& name,
                     std::vector<CommandReference>& commands) {
  CommandReference reference{name, name, command.get_description(), {}, {}, {}};
  for (const std::string& line : split_text(command.get_footer(), '\n')) {
    if (line.starts_with("  ")) reference.examples.push_back(line.substr(2));
  }
  bool has_optional_option = false;
  for (const CLI::Option* option : command.get_options()) {
    if (option == command.get_help_ptr() || option->get_group().empty()) continue;
    const std::string usage = reference.options.emplace_back(describe_option(*option)).get_usage();
    const bool is_list = option->get_positional() && option->get_expected_max() > 1;
    if (option->get_required()) {
      reference.synopsis += " " + usage + (is_list ? "..." : "");
    } else if (option->get_positional()) {
      reference.synopsis += " [" + usage + (is_list ? "...]" : "]");
    } else {
      has_optional_option = true;
    }
  }
  const std::vector<const CLI::App*> subcommands = command.get_subcommands({});
  for (const CLI::App* child : subcommands) reference.subcommand_names.push_back(child->get_name());
  if (has_optional_option) reference.synopsis += " [OPTION...]";
  if (!subcommands.empty()) reference.synopsis += " COMMAND";

  commands.push_back(std::move(reference));
  for (const CLI::App* child : subcommands) {
    append_commands(*child, name + " " + child->get_name(), commands);
  }
}

}  // namespace

std::vector<CommandReference> describe_commands(const CLI::App& program) {
  std::vector<CommandReference> commands;
  append_commands(program, program.get_name(), commands);
  return commands;
}

}  // namespace poolfs
