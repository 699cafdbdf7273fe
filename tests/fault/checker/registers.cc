#include "checker/registers.h"

#include <fmt/format.h>

#include <array>
#include <cerrno>
#include <nlohmann/json.hpp>
#include <optional>

#include "checker/fault_index.h"

namespace poolfs::fault {
namespace {

Operation make_read(const Event& event, Condition condition, Value operand) {
  return {event.invoke_time, event.return_time, condition, false, operand, 0, &event};
}

Operation make_write(const Event& event, Condition condition, Value operand, Value new_value) {
  const Time return_time = event.result == 0 ? event.return_time : kNever;
  return {event.invoke_time, return_time, condition, true, operand, new_value, &event};
}

// For calls that succeed if the register relates to `operand` by `condition`, and else get ENOENT.
std::optional<Operation> translate_conditional(const Event& event, Condition condition,
                                               Value operand, std::optional<Value> new_value) {
  if (event.result == ENOENT) {
    const bool is_equal = condition == Condition::kEqual;
    return make_read(event, is_equal ? Condition::kNotEqual : Condition::kEqual, operand);
  }
  if (new_value && (event.result == 0 || has_unknown_outcome(event))) {
    return make_write(event, condition, operand, *new_value);
  }
  if (event.result == 0) return make_read(event, condition, operand);
  return std::nullopt;
}

std::optional<Operation> translate_commit(const Event& event, const WriteRecord& record) {
  const bool is_exclusive =
      event.kind == EventKind::kRenameNoReplace || event.kind == EventKind::kLink;
  if (is_exclusive && event.result == EEXIST) return make_read(event, Condition::kNotEqual, 0);
  if (record.is_aborted()) return std::nullopt;
  Operation write =
      make_write(event, is_exclusive ? Condition::kEqual : Condition::kAlways, 0, event.value);
  write.return_time = record.get_commit_deadline();
  return write;
}

std::optional<Operation> translate_event(const Event& event, const WriteIndex& writes) {
  switch (event.kind) {
    case EventKind::kRename:
    case EventKind::kRenameNoReplace:
    case EventKind::kLink:
    case EventKind::kPut:
    case EventKind::kExchange:
    case EventKind::kWriteBlock:
      return translate_commit(event, writes.at(event.value));
    case EventKind::kFetch:
    case EventKind::kGet:
    case EventKind::kReadBlock:
      if (event.result == 0) return make_read(event, Condition::kEqual, event.value);
      [[fallthrough]];
    case EventKind::kListedKey:
      return translate_conditional(event, Condition::kNotEqual, 0, std::nullopt);
    case EventKind::kEvict:
    case EventKind::kDelete:
      return translate_conditional(event, Condition::kNotEqual, 0, 0);
    case EventKind::kAdvance:
    case EventKind::kIncrement:
      return translate_conditional(event, Condition::kEqual, event.value, event.value + 1);
    case EventKind::kProbe:
    case EventKind::kListedToken:
    case EventKind::kLock:
      return translate_conditional(event, Condition::kEqual, event.value, std::nullopt);
    default:
      return std::nullopt;
  }
}

ObjectKind get_object_kind(EventKind kind) {
  switch (kind) {
    case EventKind::kAdvance:
    case EventKind::kProbe:
    case EventKind::kListedToken:
      return ObjectKind::kToken;
    case EventKind::kWriteBlock:
    case EventKind::kReadBlock:
      return ObjectKind::kBlock;
    case EventKind::kLock:
    case EventKind::kIncrement:
      return ObjectKind::kCounter;
    default:
      return ObjectKind::kKey;
  }
}

// A change that timed out takes effect before any later call of its host succeeds, or never.
void limit_timed_out_writes(const FaultIndex& faults, Registers& registers) {
  std::map<uint16_t, std::multimap<Time, Operation*>>
      writes_by_host;  // By the time of the failure.
  std::vector<const Event*> successes;
  for (auto& [id, subject] : registers) {
    for (Operation& operation : subject.operations) {
      const Event& event = *operation.event;
      if (!has_unknown_outcome(event)) successes.push_back(&event);
      if (event.result == EIO && faults.may_time_out(event)) {
        writes_by_host[event.host].emplace(event.return_time, &operation);
      }
    }
  }
  if (writes_by_host.empty()) return;
  std::ranges::sort(successes, {}, &Event::return_time);
  for (const Event* success : successes) {
    auto& writes = writes_by_host[success->host];
    for (; !writes.empty() && writes.begin()->first < success->invoke_time;
         writes.erase(writes.begin())) {
      Operation& write = *writes.begin()->second;
      write.is_optional = !write.is_required();
      write.return_time = std::min(write.return_time, success->return_time);
    }
  }
}

}  // namespace

Registers build_registers(const History& history, const WriteIndex& writes) {
  static constexpr std::array kKindNames = {"key", "token", "block", "counter"};
  Registers registers;
  for (const Event& event : history.events) {
    const std::optional<Operation> operation = translate_event(event, writes);
    if (!operation) continue;
    const ObjectKind kind = get_object_kind(event.kind);
    Register& target = registers[{kind, event.object}];
    if (target.operations.empty()) {
      target.name = fmt::format("{} {}", kKindNames.at(static_cast<size_t>(kind)), event.object);
      target.initial_value = kind == ObjectKind::kToken ? kFirstGeneration : 0;
    }
    target.operations.push_back(*operation);
  }
  limit_timed_out_writes(FaultIndex(history), registers);
  return registers;
}

void export_registers(const Registers& registers, std::ostream& output) {
  static constexpr std::array kConditionNames = {"always", "equal", "not_equal"};
  for (const auto& [id, source] : registers) {
    nlohmann::json operations = nlohmann::json::array();
    for (const Operation& operation : source.operations) {
      operations.push_back(
          {{"invoke_time", operation.invoke_time},
           {"return_time", operation.return_time},
           {"is_required", operation.is_required()},
           {"condition", kConditionNames.at(static_cast<size_t>(operation.condition))},
           {"operand", operation.operand},
           {"is_write", operation.is_write},
           {"new_value", operation.new_value}});
    }
    output << nlohmann::json{{"name", source.name},
                             {"initial_value", source.initial_value},
                             {"operations", std::move(operations)}}
           << '\n';
  }
}

}  // namespace poolfs::fault
