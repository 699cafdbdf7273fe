#pragma once

#include <map>
#include <ostream>
#include <string>
#include <vector>

#include "checker/linearizability.h"
#include "checker/write_index.h"

namespace poolfs::fault {

enum class ObjectKind : uint8_t { kKey, kToken, kBlock, kCounter };

// A key's state is its value, or 0 while it is absent. A token's state is its generation.
struct Register {
  std::string name;
  Value initial_value = 0;
  std::vector<Operation> operations;
};

using Registers = std::map<std::pair<ObjectKind, uint32_t>, Register>;

// Translates calls to register operations. Linearizability is compositional, so each register can
// be checked by itself.
Registers build_registers(const History& history, const WriteIndex& writes);

// Writes one JSON object a line for each register, as input for other linearizability checkers.
void export_registers(const Registers& registers, std::ostream& output);

}  // namespace poolfs::fault
