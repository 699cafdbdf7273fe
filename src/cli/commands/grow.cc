#include "cli/change_progress.h"
#include "cli/command.h"
#include "common/units.h"
#include "tools/replicas/pool_growth.h"

namespace poolfs {
namespace {

struct GrowArguments {
  PoolArguments pool;
  uint64_t size = 0;
};

Result<int> run_growth(const GrowArguments& arguments) {
  ProgressLine progress;
  const Result<uint64_t> size =
      grow_pool(arguments.pool.location, TRY(load_token_key(arguments.pool.options.token_file)),
                arguments.size, make_change_observer(progress));
  progress.clear_line();
  fmt::print(
      "the pool has {}\nCache trees keep their budgets, also those of 100%. Raise each with "
      "`poolfs cache create DIR --max-size`.\n",
      format_size(TRY(size)));
  return kExitSuccess;
}

void define_grow(CLI::App& program) {
  CLI::App& grow = add_command(program, "grow",
                               "Add space to a replicated pool that is in use. After an "
                               "interruption, run it again",
                               "poolfs grow tcp://cache0+cache1+cache2 --size 192G");
  auto arguments = std::make_shared<GrowArguments>();
  add_pool_arguments(grow, arguments->pool);
  add_size_option(grow, "--size", arguments->size, "The new total size of the pool")->required();
  set_action(grow, [arguments] { return run_growth(*arguments); });
}

const CommandRegistration kRegistration(define_grow);

}  // namespace
}  // namespace poolfs
