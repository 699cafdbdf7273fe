// Each test starts from a correct history, changes one answer, and expects the matching violation.

#include "checker/checker.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include <cerrno>
#include <deque>

#include "checker/summary.h"
#include "client/names.h"

namespace poolfs::fault {
namespace {

using enum EventKind;
using testing::Contains;
using testing::HasSubstr;
using testing::IsEmpty;

class CheckerTest : public testing::Test {
 protected:
  // Appends a call that follows all earlier ones. The checksum of a value is the value.
  Event& add_call(EventKind kind, uint32_t object, Value value, int result = 0) {
    time_ += 10;
    return events_.emplace_back(Event{time_, time_, time_ + 5, value, value, object, kBlockSize,
                                      kind, static_cast<int16_t>(result), 0, 0});
  }

  Event& add_publish(uint32_t key, Value value, int result = 0, EventKind kind = kRename) {
    add_call(kCreate, key, value);
    add_call(kFill, key, value);
    return add_call(kind, key, value, result);
  }

  // Returns the last entry. Token N has generation generations[N].
  Event& add_listing(const std::vector<Value>& generations, Time invoke_time = 0) {
    Event& list = add_call(kList, 0, 0);
    list.size = static_cast<uint32_t>(generations.size());
    if (invoke_time != 0) list.invoke_time = invoke_time;
    for (uint32_t index = 0; index < generations.size(); ++index) {
      Event& entry = events_.emplace_back(list);
      entry.kind = kListedToken;
      entry.object = index % parameters_.token_count;
      entry.value = generations[index];
    }
    return events_.back();
  }

  // The fault lasts for the rest of the history.
  Event& add_fault(EventKind kind, uint16_t host) {
    Event& fault = add_call(kind, 0, 0);
    fault.host = host;
    fault.size = 0;
    fault.return_time = 1000 * kSecond;
    return fault;
  }

  History get_history() const { return {parameters_, {events_.begin(), events_.end()}}; }

  std::vector<std::string> find_violations() const {
    std::vector<std::string> texts;
    for (const Violation& violation : check_history(get_history())) {
      texts.push_back(format_violation(violation));
    }
    return texts;
  }

  // The history is correct until `field` becomes `wrong_value`.
  template <typename Field, typename WrongValue>
  void expect_violation(Field& field, WrongValue wrong_value, const std::string& expected_text) {
    EXPECT_THAT(find_violations(), IsEmpty());
    const Field original = std::exchange(field, static_cast<Field>(wrong_value));
    EXPECT_THAT(find_violations(), Contains(HasSubstr(expected_text)));
    field = original;
  }

  Parameters parameters_{.directory_count = 1, .token_count = 2, .allows_exhaustion = true};
  Time time_ = 0;

 private:
  std::deque<Event> events_;
};

TEST_F(CheckerTest, FindsLostPublish) {
  add_publish(0, 7);
  add_fault(kKill, 0);
  expect_violation(add_call(kFetch, 0, 7).result, ENOENT, "P1: key 0: a call missed a write");
}

TEST_F(CheckerTest, FindsStaleValue) {
  add_publish(0, 7);
  add_publish(0, 8);
  expect_violation(add_call(kFetch, 0, 8).value, 7, "P1: key 0: a call missed a write");
}

TEST_F(CheckerTest, FindsLostEviction) {
  add_publish(0, 7);
  add_call(kEvict, 0, 0);
  expect_violation(add_call(kFetch, 0, 7, ENOENT).result, 0, "P1: key 0: a call missed a write");
}

TEST_F(CheckerTest, FindsLostBlockWrite) {
  add_call(kWriteBlock, 0, 7);
  add_call(kWriteBlock, 0, 8);
  expect_violation(add_call(kReadBlock, 0, 8).value, 7, "P1: block 0: a call missed a write");
}

TEST_F(CheckerTest, FindsLostTemporaryFile) {
  add_publish(0, 7);
  Event& link = add_publish(0, 8, EEXIST, kLink);
  Event& discard = add_call(kDiscard, 0, 8);
  expect_violation(link.result, ENOENT, "P1: a name that nobody removed is gone");
  expect_violation(discard.result, ENOENT, "P1: a temporary file that nobody renamed is gone");
  expect_violation(discard.checksum, 0, "P1: a temporary file differs");
}

TEST_F(CheckerTest, FindsReadsThatDisagreeOnTheOrderOfConcurrentWrites) {
  add_publish(0, 7).return_time = 1000;
  add_publish(0, 8).return_time = 1000;
  add_call(kFetch, 0, 7);
  add_call(kFetch, 0, 8);
  expect_violation(add_call(kFetch, 0, 8).value, 7, "P2: key 0: no linearization exists");
}

TEST_F(CheckerTest, FindsTwoWinnersOfAnExclusivePublish) {
  add_publish(0, 7, 0, kLink).return_time = 1000;
  expect_violation(add_publish(0, 8, EEXIST, kRenameNoReplace).result, 0, "P2: key 0: no lin");
}

TEST_F(CheckerTest, FindsTwoWinnersOfARename) {
  add_call(kAdvance, 0, 1).return_time = 1000;
  expect_violation(add_call(kAdvance, 0, 1, ENOENT).result, 0, "P2: token 0: no linearization");
}

TEST_F(CheckerTest, FindsLookupsThatSeeBothNames) {
  add_call(kAdvance, 0, 1).return_time = 1000;
  add_call(kProbe, 0, 2);
  expect_violation(add_call(kProbe, 0, 1, ENOENT).result, 0, "P2: token 0: no linearization");
}

TEST_F(CheckerTest, FindsLookupsThatSeeNeitherName) {
  add_call(kAdvance, 0, 1).return_time = 1000;
  add_call(kProbe, 0, 1, ENOENT);
  expect_violation(add_call(kProbe, 0, 2).result, ENOENT, "P2: token 0: no linearization");
}

TEST_F(CheckerTest, FindsListingWithBothNamesOrNeither) {
  add_call(kAdvance, 0, 1).return_time = 1000;
  Event& entry = add_listing({2, 1});
  expect_violation(entry.object, 0, "P2: a listing has 2 names of token 0");
  expect_violation(entry.object, 0, "P2: a listing has 0 names of token 1");
  expect_violation(entry.kind, kListedStray, "P2: a listing has a duplicate or unknown name");
}

TEST_F(CheckerTest, FindsListingThatIsNoSnapshot) {
  add_call(kAdvance, 1, 1);
  add_call(kAdvance, 0, 1);
  expect_violation(add_listing({2, 2}, 1).value, 1, "P2: a listing matches no single instant");
}

TEST_F(CheckerTest, FindsListedSourceOfAFinishedPublish) {
  Event& rename = add_publish(0, 7);
  const Time return_time = std::exchange(rename.return_time, 1000);
  add_listing({1, 1, 7}).kind = kListedTemporary;
  expect_violation(rename.return_time, return_time, "P2: a listing matches no single instant");
}

TEST_F(CheckerTest, FindsSurvivorThatWaitsForAPausedHost) {
  Event& fault = add_fault(kPause, 1);
  fault.set_progress_interval(100, 200);
  Event& fetch = add_call(kFetch, 0, 0, ENOENT);
  expect_violation(fetch.return_time, 201, "P3: a call waited");
  fetch.return_time = 201;
  fetch.host = 1;
  expect_violation(fault.host, 2, "P3: a call waited");
}

TEST_F(CheckerTest, FindsLockWaiterThatDoesNotProceedAfterTheLease) {
  parameters_.lease_seconds = 4;
  Event& fault = add_fault(kPause, 1);
  Event& lock = add_call(kLock, 0, 0);
  lock.return_time = lock.invoke_time + 4 * kSecond + kLockGracePeriod;
  expect_violation(lock.return_time, lock.return_time + 1, "P3: a lock's waiter did not proceed");
  lock.return_time = fault.return_time;
  lock.host = 1;
  expect_violation(fault.host, 2, "P3: a lock's waiter did not proceed");
}

TEST_F(CheckerTest, FindsErrorsThatNoFaultJustifies) {
  add_publish(0, 7);
  Event& kill = add_fault(kKill, 0);
  Event& pause = add_fault(kPause, 0);
  add_call(kFetch, 0, 0, ENOTCONN);
  add_call(kEvict, 0, 0);
  Event& reread = add_call(kReread, 0, 7, ESTALE);
  reread.start_time = pause.invoke_time;
  expect_violation(kill.host, 1, "P3: no fault");
  expect_violation(pause.host, 1, "P3: no fault");
  expect_violation(pause.return_time, 10 * kSecond, "P3: no fault");
  expect_violation(reread.result, kNoReply, "P3: no fault");
}

TEST_F(CheckerTest, PauseJustifiesEstaleOnlyForARemovedFile) {
  add_publish(0, 7);
  Event& pause = add_fault(kPause, 0);
  Event& eviction = add_call(kEvict, 0, 0);
  Event& reread = add_call(kReread, 0, 7, ESTALE);
  reread.start_time = pause.invoke_time;
  expect_violation(eviction.object, 1, "P3: no fault");
  expect_violation(eviction.result, ENOENT, "P3: no fault");
  expect_violation(reread.start_time, reread.invoke_time, "P3: no fault");
  expect_violation(reread.kind, kReadBlock, "P3: no fault");
  expect_violation(pause.object, 1, "P3: no fault");
}

TEST_F(CheckerTest, PauseJustifiesEioWithoutALockOnlyAfterAFence) {
  Event& pause = add_fault(kPause, 0);
  add_call(kReadBlock, 0, 0, EIO);
  parameters_.lease_seconds = 100;
  expect_violation(parameters_.lease_seconds, 120, "P3: no fault");
  parameters_.lease_seconds = 120;
  pause.allow_fence();
  expect_violation(pause.size, 0, "P3: no fault");
}

TEST_F(CheckerTest, KillJustifiesEioOnlyForAConcurrentCallOfItsHost) {
  add_publish(0, 7);
  Event& kill = add_fault(kKill, 0);
  add_call(kFetch, 0, 0, EIO);
  expect_violation(kill.host, 1, "P3: no fault");
  expect_violation(kill.return_time, kill.invoke_time + 1, "P3: no fault");
}

TEST_F(CheckerTest, FindsHalfAppliedRenameOfADeadHost) {
  add_fault(kKill, 0);
  add_publish(0, 7, ECONNABORTED);
  Event& discard = add_call(kDiscard, 0, 7, ENOENT);
  Event& fetch = add_call(kFetch, 0, 7);
  expect_violation(discard.result, 0,
                   "P3: a read returned the bytes of a call that did not commit");
  expect_violation(fetch.result, ENOENT, "P1: key 0: a call missed a write");
}

TEST_F(CheckerTest, FindsForeignBytes) {
  add_publish(0, 7);
  add_publish(1, 8);
  for (const EventKind kind : {kFetch, kReread}) {
    Event& read = add_call(kind, 0, 7);
    expect_violation(read.value, 8, "P4: a read returned another file's bytes");
    expect_violation(read.value, 9, "P4: a read returned bytes that nobody published");
    expect_violation(read.checksum, 8, "P4: the size or checksum");
    expect_violation(read.size, 8, "P4: the size or checksum");
  }
}

TEST_F(CheckerTest, FindsEffectsOfARefusedRename) {
  add_publish(0, 7, ENOSPC);
  expect_violation(add_call(kDiscard, 0, 7).result, ENOENT, "P5: a temporary file that nobody");
  expect_violation(add_call(kFetch, 0, 7, ENOENT).result, 0, "P5: a read returned the bytes");
}

TEST_F(CheckerTest, FindsEffectsOfARefusedCreate) {
  add_call(kCreate, 0, 7, ENOSPC);
  expect_violation(add_call(kDiscard, 0, 7, ENOENT).result, 0, "P5: a create that failed left");
}

TEST_F(CheckerTest, FindsEffectsOfARefusedWrite) {
  add_call(kCreate, 0, 6);
  add_call(kFill, 0, 6, ENOSPC);
  expect_violation(add_call(kDiscard, 0, 6).size, 8, "P5: a temporary file differs");
  expect_violation(add_call(kWriteBlock, 0, 7).size, 8, "P5: a write was applied in part");
  add_call(kWriteBlock, 0, 8, ENOSPC);
  expect_violation(add_call(kReadBlock, 0, 7).value, 8, "P5: a read returned the bytes");
}

TEST_F(CheckerTest, FindsRefusalsWithoutCause) {
  add_call(kCreate, 0, 7, ENOSPC);
  expect_violation(parameters_.allows_exhaustion, false, "P5: ENOSPC although");
  expect_violation(add_call(kEvict, 0, 0, ENOENT).result, ENOSPC, "P5: ENOSPC although");
}

TEST_F(CheckerTest, FindsRefusalsWhileSpaceIsFree) {
  add_publish(0, 6);
  add_publish(0, 7);
  add_publish(0, 8, EEXIST, kLink);
  add_publish(1, 9);
  add_call(kEvict, 1, 0);
  add_publish(2, 10, ENOSPC);
  // The files of the values 7 and 10 exist.
  parameters_.full_pool_block_count = 2 * kBlockSize / kDataBlockSize;
  parameters_.full_pool_file_count = 3;
  expect_violation(parameters_.full_pool_block_count, parameters_.full_pool_block_count + 1,
                   "P5: ENOSPC with at most 2 of 3 files");
  ++parameters_.full_pool_block_count;
  parameters_.full_pool_file_count = 2;
  EXPECT_THAT(find_violations(), IsEmpty());
}

TEST_F(CheckerTest, FindsWrongAnswersOverHttp) {
  add_publish(0, 7);
  add_call(kPut, 0, 8);
  add_call(kAbortedPut, 0, 9);
  Event& get = add_call(kGet, 0, 8);
  expect_violation(get.value, 7, "P1: key 0: a call missed a write");
  expect_violation(get.value, 9, "P4: a read returned bytes that nobody published");
  expect_violation(get.size, 8, "P4: the size or checksum");
  expect_violation(get.result, ECONNRESET, "P3: no fault");
  add_call(kDelete, 0, 0);
  expect_violation(add_call(kFetch, 0, 8, ENOENT).result, 0, "P1: key 0: a call missed a write");
}

TEST_F(CheckerTest, FindsUseOfAReplacedDirectory) {
  add_call(kExchange, kExchangedKey, 7);
  add_call(kExchange, kExchangedKey, 8);
  expect_violation(add_call(kFetch, kExchangedKey, 8).value, 7, "a call missed a write");
  Event& recreation = add_call(kRecreate, kRecreatedKey, 0);
  const Time return_time = std::exchange(recreation.return_time, 1000);
  add_publish(kRecreatedKey, 9, ENOENT);
  expect_violation(recreation.return_time, return_time, "P1: a name that nobody removed is gone");
}

TEST_F(CheckerTest, FindsTwoHoldersOfALock) {
  add_fault(kPause, 0);
  add_call(kLock, 0, 0);
  add_call(kLock, 0, 0).host = 1;
  add_call(kIncrement, 0, 0).host = 1;
  expect_violation(add_call(kIncrement, 0, 0, EIO).result, 0, "P2: counter 0: no linearization");
}

TEST_F(CheckerTest, FindsTimeoutOutsideAnOutage) {
  Event& outage = add_fault(kPause, kAllHosts);
  time_ = 20 * kSecond;
  add_call(kFetch, 0, 0, EIO);
  expect_violation(outage.invoke_time, 10 * kSecond, "P3: no fault");
  expect_violation(outage.return_time, 19 * kSecond, "P3: no fault");
}

TEST_F(CheckerTest, FindsTimedOutChangeAfterALaterCallOfItsHost) {
  add_call(kPut, 0, 7);
  add_fault(kPause, kAllHosts);
  time_ = 20 * kSecond;
  add_call(kEvict, 0, 0, EIO);
  Event& later_call = add_call(kFetch, 1, 0, ENOENT);
  later_call.host = 1;
  add_call(kFetch, 0, 7).host = 1;
  Event& last_call = add_call(kFetch, 0, 7, ENOENT);
  expect_violation(later_call.host, 0, "P2: key 0: no linearization");
  later_call.host = 0;
  last_call.result = 0;
  EXPECT_THAT(find_violations(), IsEmpty());
}

using SummaryTest = CheckerTest;

TEST_F(SummaryTest, ReportsRefusedCallsOfSurvivors) {
  add_fault(kPause, 1);
  add_publish(0, 7);
  add_call(kFill, 0, 8, ENOSPC).host = 1;
  add_call(kFill, 0, 9, ENOSPC).client = kFirstScriptedClient;
  EXPECT_THAT(summarize_history(get_history()), testing::Not(HasSubstr("refused")));

  for (Time milliseconds = 1; milliseconds <= 101; ++milliseconds) {
    Event& call = add_call(kFill, 0, 10, ENOSPC);
    call.start_time -= kSecond;  // The job's earlier calls do not count.
    call.return_time = call.invoke_time + milliseconds * kSecond / 1000;
  }
  EXPECT_THAT(summarize_history(get_history()),
              HasSubstr("refused calls: 101  p50 51.00 ms  p99 100.00 ms  max 101.0 ms\n"));
}

TEST(ListingTest, ClassifiesNames) {
  const std::array<uint32_t, 2> sampled_keys = {0, 4};
  std::vector<std::string> entries;
  for (const Event& entry : parse_listing(
           {}, 0, {".", "key4", "key8", "key8", "key1", "tmp0.a1", "token4.9", "token4.9x"},
           sampled_keys)) {
    entries.push_back(fmt::format("{} {} {}", get_kind_name(entry.kind), entry.object,
                                  get_result_name(entry.result)));
  }
  EXPECT_THAT(entries,
              testing::ElementsAre("listed-key 0 ENOENT", "listed-key 4 ok", "listed-stray 1 ok",
                                   "listed-stray 8 ok", "listed-temporary 0 ok",
                                   "listed-token 4 ok", "listed-stray 4 ok"));
}

}  // namespace
}  // namespace poolfs::fault
