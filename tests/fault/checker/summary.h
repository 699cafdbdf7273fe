#pragma once

#include <string>

#include "history/history.h"

namespace poolfs::fault {

// Counts of calls and errors and, on hosts that no fault affected, the rate and latency of jobs and
// the count and latency of refused calls.
std::string summarize_history(const History& history);

}  // namespace poolfs::fault
