#include "checker/linearizability.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>

namespace poolfs::fault {
namespace {

// Runs random operations on a real register, each at one instant inside its interval.
std::vector<Operation> generate_operations(std::mt19937_64& random, int count, int concurrency,
                                           bool has_optional_writes = false) {
  constexpr Time kSpacing = 10;
  std::vector<Operation> operations;
  Value state = 0;
  for (int index = 1; index <= count; ++index) {
    // Rare long intervals stand for paused hosts.
    const uint64_t spread = kSpacing * concurrency * (random() % 500 == 0 ? 100 : 1);
    Operation operation{.invoke_time = index * kSpacing - static_cast<Time>(random() % spread),
                        .return_time = index * kSpacing + static_cast<Time>(random() % spread)};
    const uint64_t choice = random() % 10;
    if (choice < 3) {
      operation.is_write = true;
      operation.new_value = index;
      if (choice == 0 && state == 0) operation.condition = Condition::kEqual;
    } else if (choice < 5 && state != 0) {
      operation.is_write = choice == 3;
      operation.condition = Condition::kNotEqual;
    } else {
      operation.condition = Condition::kEqual;
      operation.operand = state;
    }
    const bool has_reply = random() % std::min(count, 1000) != 0;
    if (!has_reply) operation.return_time = kNever;
    operation.is_optional = has_optional_writes && operation.is_write && random() % 2 == 0;
    if (operation.is_write && (operation.is_required() || random() % 2 == 0))
      state = operation.new_value;
    operations.push_back(operation);
  }
  return operations;
}

// The definition of linearizability, with no reduction.
bool search_all_orders(const std::vector<Operation>& remaining, Value state) {
  if (std::ranges::none_of(remaining, &Operation::is_required)) return true;
  const Time horizon = std::ranges::min(remaining, {}, &Operation::return_time).return_time;
  for (size_t index = 0; index < remaining.size(); ++index) {
    const Operation& next = remaining[index];
    if (next.invoke_time > horizon) continue;
    std::vector<Operation> rest = remaining;
    rest.erase(rest.begin() + static_cast<ptrdiff_t>(index));
    if (next.is_optional && search_all_orders(rest, state)) return true;
    if (!next.accepts(state)) continue;
    if (search_all_orders(rest, next.is_write ? next.new_value : state)) return true;
  }
  return false;
}

void compare_with_exhaustive_search(bool has_optional_writes) {
  constexpr int kTrialCount = 20000;
  constexpr int kOperationCount = 9;
  std::mt19937_64 random(1);
  int rejected_count = 0;
  for (int trial = 0; trial < kTrialCount; ++trial) {
    std::vector<Operation> operations =
        generate_operations(random, kOperationCount, 1 + trial % 4, has_optional_writes);
    Operation& victim = operations[random() % operations.size()];
    if (victim.is_write || victim.condition != Condition::kEqual) {
      victim.invoke_time = victim.return_time = static_cast<Time>(random() % 100);
    } else {
      victim.operand = random() % kOperationCount;
    }
    const bool expected = search_all_orders(operations, 0);
    const SearchResult result = find_linearization(operations, 0);
    ASSERT_TRUE(result.is_conclusive);
    ASSERT_EQ(result.blocking_operation == nullptr, expected) << "trial " << trial;
    rejected_count += expected ? 0 : 1;
  }
  EXPECT_GT(rejected_count, kTrialCount / 10);
  EXPECT_LT(rejected_count, kTrialCount * 9 / 10);
}

TEST(LinearizabilityTest, AgreesWithExhaustiveSearch) { compare_with_exhaustive_search(false); }

TEST(LinearizabilityTest, AgreesOnOptionalWrites) { compare_with_exhaustive_search(true); }

TEST(LinearizabilityTest, AcceptsLongHistoriesWithHighConcurrency) {
  std::mt19937_64 random(2);
  for (const int concurrency : {2, 8, 24, 48, 96}) {
    const std::vector<Operation> operations = generate_operations(random, 100000, concurrency);
    EXPECT_EQ(find_linearization(operations, 0).blocking_operation, nullptr) << concurrency;
  }
}

TEST(LinearizabilityTest, NamesTheWrongReadOfALongHistory) {
  std::mt19937_64 random(3);
  std::vector<Operation> operations = generate_operations(random, 10000, 4);
  operations.push_back({50000, 50001, Condition::kEqual, false, 9999999});
  EXPECT_EQ(find_linearization(operations, 0).blocking_operation, &operations.back());
}

TEST(RetriedWriteTest, SucceedsAfterAnEqualWriteThatTimedOut) {
  const Operation retry{.invoke_time = 2,
                        .return_time = 4,
                        .condition = Condition::kEqual,
                        .is_write = true,
                        .operand = 1,
                        .new_value = 2};
  Operation timed_out_write = retry;
  timed_out_write.invoke_time = 1;
  timed_out_write.is_optional = true;
  const Operation read{
      .invoke_time = 5, .return_time = 6, .condition = Condition::kEqual, .operand = 2};
  std::vector operations{retry, timed_out_write, read};
  EXPECT_EQ(find_linearization(operations, 1).blocking_operation, nullptr);
  operations[1].is_optional = false;
  EXPECT_NE(find_linearization(operations, 1).blocking_operation, nullptr);
}

}  // namespace
}  // namespace poolfs::fault
