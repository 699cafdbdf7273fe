#include "simulation/cluster/coverage.h"

namespace poolfs::simulation {

Coverage count_covered_calls(const History& history) {
  using enum OperationKind;
  Coverage coverage;
  const auto count_calls = [&](std::string_view name, int error, const auto& is_selected) {
    uint64_t& count = coverage[name];
    for (const HistoryEntry& entry : history) {
      if (entry.has_returned() && entry.outcome.error == error && is_selected(entry)) ++count;
    }
  };
  const auto has_kind = [](OperationKind kind) {
    return [kind](const HistoryEntry& entry) { return entry.operation.kind == kind; };
  };
  count_calls("resolved_paths", 0, has_kind(kStatPath));
  count_calls("opened_paths", 0, has_kind(kOpenPath));
  count_calls("read_paths", 0, has_kind(kReadPath));
  count_calls("read_immutable_paths", 0, [](const HistoryEntry& entry) {
    return entry.operation.kind == kReadPath && entry.outcome.attributes.is_immutable &&
           !entry.outcome.bytes.empty();
  });
  count_calls("deferred_releases", 0,
              [](const HistoryEntry& entry) { return entry.operation.is_release_deferred; });
  count_calls("unpins", 0, has_kind(kUnpin));
  return coverage;
}

}  // namespace poolfs::simulation
