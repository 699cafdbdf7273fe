#pragma once

#include "common/result.h"
#include "simulation/model/model_state.h"

namespace poolfs::simulation {

// Searches for an order of `history` that respects real time and that the model accepts (Wing and
// Gong, 1993, with Lowe's memoization). If there is none, the error shows the longest accepted
// prefix's state and the operations that cannot follow it.
Result<void> check_linearizability(const ModelState& initial_state,
                                   const History& recorded_history);

}  // namespace poolfs::simulation
