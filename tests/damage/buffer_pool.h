// A pool and an environment that make a run depend only on its seed.
#pragma once

#include <algorithm>
#include <functional>
#include <random>

#include "common/os/environment.h"
#include "pool/pool.h"
#include "poolfs/file_system.h"

namespace poolfs::test {

// The bytes of a pool, aligned for words.
using PoolContent = std::vector<Word>;

// A pool on the heap, for one thread, so that a sanitizer sees any access beyond it.
class BufferPool final : public Pool {
 public:
  explicit BufferPool(PoolContent content) : content_(std::move(content)) {}

  const std::string& get_location() const override { return location_; }
  uint64_t get_size() const override { return content_.size() * sizeof(Word); }
  bool is_remote() const override { return is_remote_; }
  std::unique_ptr<PoolConnection> create_connection(uint64_t incarnation) override;
  Result<void> revoke_incarnation(uint64_t /*incarnation*/) override { return {}; }

  const PoolContent& get_content() const { return content_; }
  std::span<std::byte> get_bytes() { return std::as_writable_bytes(std::span(content_)); }
  // Selects the library's code for remote hosts, with its cached words.
  void set_remote(bool is_remote) { is_remote_ = is_remote; }
  // `observer` runs once, right after the next commit CAS and before its cleanup.
  void observe_next_commit(std::function<void()> observer) { observer_ = std::move(observer); }
  // `observer` runs before each batch, and may use the pool itself.
  void observe_batches(std::function<void(std::span<const PoolOperation>)> observer) {
    batch_observer_ = std::move(observer);
  }

  Result<size_t> execute(std::span<PoolOperation> batch);

 private:
  const std::string location_ = "buffer";
  PoolContent content_;
  bool is_remote_ = false;
  std::function<void()> observer_;
  std::function<void(std::span<const PoolOperation>)> batch_observer_;
};

// Never sleeps. Both clocks advance by a millisecond at each reading.
class SeededEnvironment final : public Environment {
 public:
  // Hosts of an earlier run are reported as `earlier_liveness`.
  SeededEnvironment(uint64_t seed, Liveness earlier_liveness)
      : random_(seed), earlier_liveness_(earlier_liveness) {}

  FileSystemOptions make_host_options() {
    return {.has_maintenance_thread = false, .environment = this};
  }

  void observe_sleeps(std::function<void()> observer) { sleep_observer_ = std::move(observer); }

  Timestamp get_wall_time() override {
    constexpr Timestamp kStartTime = 1'700'000'000'000'000'000;
    return kStartTime + get_monotonic_time().count();
  }
  std::chrono::nanoseconds get_monotonic_time() override {
    return elapsed_ += std::chrono::milliseconds(1);
  }
  uint64_t generate_random() override { return random_(); }
  void sleep_for(std::chrono::nanoseconds duration) override {
    elapsed_ += duration;
    if (sleep_observer_) sleep_observer_();
  }
  Result<std::unique_ptr<LivenessLock>> acquire_liveness_lock(uint64_t incarnation) override {
    incarnations_.push_back(incarnation);
    return std::make_unique<LivenessLock>();
  }
  Liveness probe_liveness(uint64_t incarnation) override {
    return std::ranges::count(incarnations_, incarnation) != 0 ? Liveness::kRunning
                                                               : earlier_liveness_;
  }
  void remove_liveness_evidence(uint64_t /*incarnation*/) override {}

 private:
  std::mt19937_64 random_;
  Liveness earlier_liveness_;
  std::chrono::nanoseconds elapsed_{};
  std::vector<uint64_t> incarnations_;
  std::function<void()> sleep_observer_;
};

}  // namespace poolfs::test
