#pragma once

#include <fmt/format.h>

#include "cli/progress_line.h"
#include "tools/replicas/machine_change.h"

namespace poolfs {

// Prints one line for each step. `progress` must outlive the result.
inline ChangeObserver make_change_observer(ProgressLine& progress) {
  return {.show_progress = [&progress](const std::string& text) { progress.show_text(text); },
          .report_step =
              [&progress](const std::string& text) {
                progress.clear_line();
                fmt::print("{}\n", text);
                std::fflush(stdout);
              }};
}

}  // namespace poolfs
