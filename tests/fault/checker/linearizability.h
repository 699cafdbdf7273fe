#pragma once

#include <span>

#include "history/event.h"

namespace poolfs::fault {

enum class Condition : uint8_t { kAlways, kEqual, kNotEqual };

// An operation on a compare-and-swap register. Every key, token and block is such a register.
// A value other than 0 never returns to a register that it has left.
struct Operation {
  Time invoke_time = 0;
  Time return_time = kNever;  // kNever: the operation takes effect at any later time, or never.
  Condition condition = Condition::kAlways;  // Held between the register and `operand`.
  bool is_write = false;
  Value operand = 0;
  Value new_value = 0;
  const Event* event = nullptr;
  bool is_optional = false;  // The write takes effect before `return_time`, or never.

  bool is_required() const { return return_time != kNever && !is_optional; }
  bool accepts(Value state) const {
    return condition == Condition::kAlways ||
           (state == operand) == (condition == Condition::kEqual);
  }
};

struct SearchResult {
  // Null if the operations are linearizable. Otherwise the latest one that no order got past.
  const Operation* blocking_operation = nullptr;
  // False if the search reached its step limit, which proves neither answer.
  bool is_conclusive = true;
};

// Searches for a sequential order that respects real time and every operation's condition.
SearchResult find_linearization(std::span<const Operation> operations, Value initial_value);

}  // namespace poolfs::fault
