#pragma once

#include <map>

#include "simulation/model/history.h"

namespace poolfs::simulation {

// Counts of the events that the library has no Counter for, by name.
using Coverage = std::map<std::string_view, uint64_t>;

// The result has each event, also with a count of 0.
Coverage count_covered_calls(const History& history);

}  // namespace poolfs::simulation
