#include <deque>

#include "http_fixture.h"
#include "remote/fault_proxy.h"

namespace poolfs::test {
namespace {

using namespace std::chrono_literals;

// A queue in simulated time, which serves one request in each millisecond.
class OverloadDetectorTest : public testing::Test {
 protected:
  struct Counts {
    int served_count = 0;
    int refused_count = 0;
    std::chrono::nanoseconds max_delay{};
  };

  // `load` is the ratio of the arrival rate to the capacity.
  Counts run_queue(std::chrono::milliseconds duration, double load, bool is_outage = false) {
    Counts counts;
    for (const auto end_time = now_ + duration; now_ < end_time; now_ += 1ms) {
      for (pending_count_ += load; pending_count_ >= 1; --pending_count_) {
        if (!waiters_.empty() && detector_.should_refuse_request(now_, waiters_.size())) {
          ++counts.refused_count;
        } else {
          waiters_.emplace_back(now_, waiters_.size() + 1);
        }
      }
      if (is_outage || waiters_.empty()) continue;
      const auto [arrival_time, position] = waiters_.front();
      waiters_.pop_front();
      detector_.record_grant(now_, now_ - arrival_time, position, waiters_.size());
      ++counts.served_count;
      counts.max_delay = std::max(counts.max_delay, now_ - arrival_time);
    }
    return counts;
  }

  OverloadDetector detector_{250ms};
  OverloadDetector::Clock::time_point now_{1h};
  double pending_count_ = 0;
  std::deque<std::pair<OverloadDetector::Clock::time_point, size_t>> waiters_;
};

TEST_F(OverloadDetectorTest, ThreeTimesTheCapacityKeepsTheRateAndBoundsTheDelay) {
  run_queue(3s, 3);
  const Counts burst = run_queue(9s, 3);
  EXPECT_EQ(burst.served_count, 9000);
  EXPECT_LE(burst.max_delay, 300ms);
  run_queue(1s, 0.5);
  const Counts afterwards = run_queue(1s, 0.5);
  EXPECT_EQ(afterwards.refused_count, 0);
  EXPECT_LE(afterwards.max_delay, 1ms);
}

TEST_F(OverloadDetectorTest, OutageAndItsBacklogAreNoOverload) {
  for (const auto duration : {400ms, 900ms, 3000ms, 10'000ms}) {
    EXPECT_EQ(run_queue(duration, 0.8, /*is_outage=*/true).refused_count, 0);
    EXPECT_EQ(run_queue(5 * duration, 0.8).refused_count, 0);
  }
}

TEST_F(OverloadDetectorTest, SingleBurstIsNoOverload) {
  EXPECT_EQ(run_queue(10ms, 200).refused_count, 0);
  EXPECT_EQ(run_queue(5s, 0.2).refused_count, 0);
}

TEST_F(HttpTest, OverloadRefusesTheExcessAndEnds) {
  FaultProxy proxy(server_->get_url());
  stop_http_server();
  host_ = join_host(proxy.get_url());
  start_http_server({.max_queue_delay = 20ms});
  proxy.set_delay(20ms);
  std::atomic<size_t> stored_count = 0;
  std::atomic<size_t> refused_count = 0;
  const auto put_objects = [&](const std::stop_token& stop_token, size_t client_index) {
    HttpClient client(url_);
    for (int index = 0; !stop_token.stop_requested(); ++index) {
      const HttpResponse response =
          client.execute_request(fmt::format("PUT /cache/{}-{}", client_index, index));
      if (response.status == 201) {
        ++stored_count;
        continue;
      }
      ASSERT_EQ(response.status, 503);
      ASSERT_THAT(response.headers, testing::HasSubstr("Retry-After: 1\r\n"));
      ++refused_count;
      std::this_thread::sleep_for(50ms);
    }
  };
  std::vector<std::jthread> threads;
  while (threads.size() < 3 * http::Server::kChangeSlotCount)
    threads.emplace_back(put_objects, threads.size());
  EXPECT_TRUE(wait_until([&] { return refused_count > 0; }));
  EXPECT_TRUE(wait_until(
      [&, previous_count = stored_count.load()] { return stored_count > previous_count + 10; }));
  EXPECT_EQ(send_request("GET /cache/missing").status, 404);
  for (std::jthread& thread : threads) thread.request_stop();
  proxy.set_delay({});
  threads.clear();
  EXPECT_EQ(REQUIRE(other_.list_names("cache")).size(), stored_count);
  EXPECT_EQ(statistics_.overload_refusal_count, refused_count);
  EXPECT_EQ(send_request("PUT /cache/later").status, 201);
  stop_http_server();
  host_ = {};
}

}  // namespace
}  // namespace poolfs::test
