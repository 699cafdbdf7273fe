#include <fmt/format.h>

#include <algorithm>
#include <iterator>
#include <map>
#include <span>

#include "cli/reference.h"

namespace poolfs {
namespace {

constexpr const char* kConventions =
    "POOL is a pool file, a DAX device, tcp://HOST:PORT for one server, or tcp://HOST+HOST+HOST "
    "for the machines of a replicated pool. Commas separate the servers of a partitioned pool with "
    "one copy. A SIZE has an optional unit K, M, G or "
    "T, each a power of 1024, as in 8G, 8g or 1.5GiB. A DURATION has an optional unit ms, s, m, h, "
    "d or w, and is in seconds without one. The targets of prune require a unit. A count N is "
    "decimal, with an optional unit k or M, each a power of 1000.\n"
    "\n"
    "The exit status is 0 on success, 1 on failure and 2 on wrong usage. Logs go to standard "
    "error; the environment variable SPDLOG_LEVEL (debug, info, warn, error) selects how many.\n";

// When the word list has no match, `-o default` completes file names.
constexpr const char* kCompletionTemplate = R"(# bash completion for poolfs
_poolfs() {{
  local -A words=(
{}  )
  local command=poolfs word
  for word in "${{COMP_WORDS[@]:1:COMP_CWORD-1}}"; do
    [[ $word != -* && ${{words["$command $word"]+set}} ]] && command+=" $word"
  done
  local current=${{COMP_WORDS[COMP_CWORD]}} previous=${{COMP_WORDS[COMP_CWORD - 1]}}
  local candidates=${{words["$command $previous"]-${{words[$command]}}}}
  [[ $current == -* ]] && candidates=${{words["$command -"]}}
  mapfile -t COMPREPLY < <(compgen -W "$candidates" -- "$current")
}}
complete -o default -F _poolfs poolfs
)";

std::string replace_characters(const std::string& text,
                               const std::map<char, std::string>& replacements) {
  std::string result;
  for (const char character : text) {
    const auto replacement = replacements.find(character);
    result += replacement == replacements.end() ? std::string(1, character) : replacement->second;
  }
  return result;
}

std::string escape_roff(const std::string& text) {
  return "\\&" +
         replace_characters(text, {{'\\', "\\e"}, {'-', "\\-"}, {'\'', "\\(aq"}, {'`', "\\(ga"}});
}

std::string escape_table_cell(const std::string& text) {
  return replace_characters(text, {{'|', "\\|"}, {'\n', " "}});
}

std::string format_option_table(const std::vector<OptionReference>& options) {
  if (options.empty()) return "";
  std::string table = "| Argument | Meaning |\n|---|---|\n";
  for (const OptionReference& option : options) {
    table += fmt::format("| `{}` | {} |\n", escape_table_cell(option.get_usage()),
                         escape_table_cell(option.description));
  }
  return table + "\n";
}

// Returns the options that several commands define identically, sorted by name.
// Only the first such definition of each name is returned, so that a name identifies it.
std::vector<OptionReference> find_shared_options(std::span<const CommandReference> commands) {
  std::vector<OptionReference> all_options;
  for (const CommandReference& command : commands) {
    std::ranges::copy(command.options, std::back_inserter(all_options));
  }
  std::vector<OptionReference> shared_options;
  for (const OptionReference& option : all_options) {
    const bool is_shareable = option.name.starts_with('-') || option.name == "POOL";
    if (is_shareable && std::ranges::count(all_options, option) > 1 &&
        std::ranges::count(shared_options, option.name, &OptionReference::name) == 0) {
      shared_options.push_back(option);
    }
  }
  std::ranges::sort(shared_options, {}, &OptionReference::name);
  return shared_options;
}

// Returns the table of the command's own options, and the names of its shared ones.
std::string format_command_options(const CommandReference& command,
                                   const std::vector<OptionReference>& shared_options) {
  std::vector<OptionReference> own_options;
  std::vector<std::string> shared_names;
  for (const OptionReference& option : command.options) {
    if (std::ranges::count(shared_options, option) == 0) {
      own_options.push_back(option);
    } else if (option.name.starts_with('-')) {
      shared_names.push_back(option.name);
    }
  }
  std::string text = format_option_table(own_options);
  if (!shared_names.empty()) {
    text += fmt::format("[Shared](#shared-arguments): `{}`.\n\n", fmt::join(shared_names, "`, `"));
  }
  return text;
}

}  // namespace

std::string format_bash_completion(const std::vector<CommandReference>& commands) {
  std::string table;
  const auto add_entry = [&](const std::string& key, const std::vector<std::string>& words) {
    table += fmt::format("    ['{}']='{}'\n", key, fmt::join(words, " "));
  };
  for (const CommandReference& command : commands) {
    std::vector<std::string> positional_words = command.subcommand_names;
    std::vector<std::string> option_names = {"--help"};
    for (const OptionReference& option : command.options) {
      if (option.name.starts_with('-')) {
        option_names.push_back(option.name);
      } else if (!option.choices.empty()) {
        positional_words = option.choices;
      }
      if (!option.value.empty()) add_entry(command.name + " " + option.name, option.choices);
    }
    add_entry(command.name, positional_words);
    add_entry(command.name + " -", option_names);
  }
  return fmt::format(kCompletionTemplate, table);
}

std::string format_man_page(const std::vector<CommandReference>& commands) {
  std::string page = fmt::format(
      ".TH POOLFS 1 \"\" \"poolfs {}\"\n.SH NAME\npoolfs \\- {}\n.SH SYNOPSIS\n{}\n"
      ".SH DESCRIPTION\n{}.SH COMMANDS\n",
      POOLFS_VERSION, commands[0].description, commands[0].synopsis, kConventions);
  for (const CommandReference& command : std::span(commands).subspan(1)) {
    page += fmt::format(".SS {}\n{}.\n", escape_roff(command.synopsis),
                        escape_roff(command.description));
    for (const OptionReference& option : command.options) {
      page += fmt::format(".TP\n\\fB{}\\fR\n{}\n", escape_roff(option.get_usage()),
                          escape_roff(option.description));
    }
    page += ".PP\n.EX\n";
    for (const std::string& example : command.examples) page += escape_roff(example) + "\n";
    page += ".EE\n";
  }
  return page + ".SH SEE ALSO\nThe manual in /usr/share/doc/poolfs.\n";
}

std::string format_markdown(const std::vector<CommandReference>& commands) {
  const std::vector<OptionReference> shared_options = find_shared_options(commands);
  std::string page = fmt::format(
      "# Command reference\n\n<!-- `./dev docs` generates this file from src/cli. -->\n\n{}\n",
      kConventions);
  for (const CommandReference& command : commands) {
    // A group's section would only repeat its subcommands.
    if (!command.subcommand_names.empty()) continue;
    page +=
        fmt::format("## {}\n\n`{}`\n\n{}.\n\n{}```sh\n{}\n```\n\n", command.name, command.synopsis,
                    command.description, format_command_options(command, shared_options),
                    fmt::join(command.examples, "\n"));
  }
  page += "## Shared arguments\n\n" + format_option_table(shared_options);
  page.pop_back();
  return page;
}

}  // namespace poolfs
