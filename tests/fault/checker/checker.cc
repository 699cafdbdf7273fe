#include "checker/checker.h"

#include <fmt/format.h>

#include "checker/checks.h"

namespace poolfs::fault {

void CheckContext::report(Promise promise, std::string description,
                          const std::vector<const Event*>& excerpt) {
  Violation violation{promise, std::move(description), {}};
  for (const Event* event : excerpt) {
    if (event != nullptr) violation.excerpt.push_back(*event);
  }
  std::ranges::sort(violation.excerpt, {}, &Event::invoke_time);
  violations.push_back(std::move(violation));
}

std::vector<Violation> check_history(const History& history) {
  CheckContext context(history);
  check_errors(context);
  check_refusals(context);
  check_reads(context);
  check_temporary_files(context);
  check_durability(context);
  check_listings(context);
  check_progress(context);
  check_lock_progress(context);
  check_linearizability(context);
  return std::move(context.violations);
}

std::string format_violation(const Violation& violation) {
  std::string text =
      fmt::format("P{}: {}\n", static_cast<int>(violation.promise), violation.description);
  for (const Event& event : violation.excerpt) text += fmt::format("  {}\n", format_event(event));
  return text;
}

}  // namespace poolfs::fault
