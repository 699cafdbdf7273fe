#include "cli/command.h"
#include "cli/reference.h"

namespace poolfs {
namespace {

void define_generate(CLI::App& program) {
  using Formatter = std::string (*)(const std::vector<CommandReference>&);
  const std::map<std::string, Formatter> formatters = {
      {"bash", format_bash_completion}, {"man", format_man_page}, {"markdown", format_markdown}};

  auto format = std::make_shared<std::string>();
  CLI::App& command = add_command(
      program, "generate", "Print the bash completion, the man page or the command reference",
      "source <(poolfs generate bash)");
  command.add_option("FORMAT", *format, "What to print")
      ->required()
      ->check(CLI::IsMember(formatters));
  set_action(command, [&program, formatters, format]() -> Result<int> {
    fmt::print("{}", formatters.at(*format)(describe_commands(program)));
    return kExitSuccess;
  });
}

const CommandRegistration kRegistration(define_generate);

}  // namespace
}  // namespace poolfs
