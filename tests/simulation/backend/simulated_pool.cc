#include "simulation/backend/simulated_pool.h"

#include <limits>

#include "simulation/backend/batch_runner.h"
#include "simulation/backend/trapping_view.h"

namespace poolfs::simulation {
namespace {

using Kind = PoolOperation::Kind;

constexpr uint64_t kUnlimitedAccesses = std::numeric_limits<uint64_t>::max();
constexpr uint64_t kMaxNetworkDelaySteps = 8192;

Result<void> check_batch(std::span<const PoolOperation> batch, uint64_t pool_size) {
  uint64_t byte_count = 0;
  for (const PoolOperation& operation : batch) {
    if (operation.kind == Kind::kPrefetch || operation.is_dependent()) continue;
    const bool is_copy = operation.kind == Kind::kRead || operation.kind == Kind::kWrite;
    const uint64_t offset = to_integer(operation.offset);
    const uint64_t length =
        is_copy || operation.kind == Kind::kLoad ? operation.length : sizeof(Word);
    if (offset > pool_size || length > pool_size - offset ||
        (!is_copy && (offset | length) % sizeof(Word) != 0)) {
      return make_error(EFAULT, "invalid access of {} bytes at offset {:#x}", length, offset);
    }
    byte_count += operation.length;
  }
  if (batch.size() > kMaxBatchOperations || byte_count > kMaxBatchBytes) {
    return make_error(E2BIG, "batch of {} operations and {} bytes", batch.size(), byte_count);
  }
  return {};
}

// A copy of a batch that is in the network after its sender stopped waiting for it.
struct DelayedBatch {
  explicit DelayedBatch(std::span<const PoolOperation> batch)
      : operations(batch.begin(), batch.end()) {
    for (PoolOperation& operation : operations) {
      // Nobody waits for its result, and its Dependency belongs to the sender.
      if (operation.is_dependent()) operation.kind = Kind::kPrefetch;
      std::vector<Word>& buffer = buffers.emplace_back(operation.length / sizeof(Word) + 1);
      if (operation.kind == Kind::kWrite) {
        std::copy_n(static_cast<const std::byte*>(operation.input), operation.length,
                    std::as_writable_bytes(std::span(buffer)).begin());
      }
      operation.input = operation.output = buffer.data();
    }
  }

  std::vector<PoolOperation> operations;
  std::vector<std::vector<Word>> buffers;
};

class SimulatedConnection final : public PoolConnection {
 public:
  SimulatedConnection(Simulator& simulator, Process& process,
                      std::shared_ptr<ConnectionState> state)
      : simulator_(simulator), process_(process), state_(std::move(state)) {
    if (simulator.get_options().has_inline_access)
      view_.emplace(simulator, process, state_->incarnation);
  }

  const PoolMemory* get_memory() const override { return view_ ? &view_->get_memory() : nullptr; }

  // The delays of the parts of a partitioned batch overlap.
  void start_batch(std::span<PoolOperation>, const std::stop_token&) override {
    if (simulator_.get_options().mean_batch_delay.count() != 0)
      start_time_ = process_.get_monotonic_time();
  }

  Result<size_t> execute(std::span<PoolOperation> batch,
                         const std::stop_token& stop_token) override {
    if (const auto delay = simulator_.get_options().mean_batch_delay; delay.count() != 0) {
      const std::chrono::nanoseconds jitter(simulator_.get_random().generate_below(delay.count()));
      const std::chrono::nanoseconds now = process_.get_monotonic_time();
      const auto end_time = std::exchange(start_time_, {}).value_or(now) + delay / 2 + jitter;
      if (end_time > now) process_.sleep_for(end_time - now);
    }
    if (process_.has_crashed()) return report_crash();
    if (state_->is_broken) return make_error(ECONNRESET);
    TRY(check_batch(batch, simulator_.get_memory().size()));

    const SimulatorOptions& options = simulator_.get_options();
    const bool should_disconnect = options.is_remote &&
                                   simulator_.get_scheduler().get_fiber_identity() != nullptr &&
                                   (stop_token.stop_requested() ||
                                    simulator_.get_random().is_one_in(options.disconnect_period));
    BatchRunner::Cursor cursor;
    const bool is_complete =
        BatchRunner(simulator_, process_, *state_)
            .run_batch(batch, cursor,
                       should_disconnect ? choose_prefix_length(batch) : kUnlimitedAccesses);
    if (is_complete && !should_disconnect) return cursor.failed_index.value_or(batch.size());

    if (options.is_remote && !state_->is_broken) {
      state_->is_broken = true;
      simulator_.trace_event("connection breaks at operation {} of {}", cursor.operation_index,
                             batch.size());
      if (!is_complete) deliver_remainder_later(batch, cursor);
    }
    return process_.has_crashed() ? report_crash()
                                  : make_error(stop_token.stop_requested() ? EINTR : ECONNRESET);
  }

  Result<void> reconnect(const std::stop_token& stop_token) override {
    if (process_.has_crashed()) return report_crash();
    if (simulator_.get_options().is_remote) process_.sleep_for(choose_network_delay() / 16);
    if (process_.has_crashed()) return report_crash();
    if (stop_token.stop_requested()) return make_error(EINTR);
    if (process_.has_outage()) return make_error(ETIMEDOUT);
    ++state_->generation;
    state_->is_broken = false;
    simulator_.trace_event("connects as incarnation {:x}", state_->incarnation);
    return {};
  }

 private:
  // Takes a step, so that the step limit ends a loop that ignores the error.
  tl::unexpected<Error> report_crash() {
    simulator_.get_scheduler().take_step();
    return make_error(EIO, "{} has crashed", process_.get_name());
  }

  // Often covers the whole batch, so that only the reply is lost.
  uint64_t choose_prefix_length(std::span<const PoolOperation> batch) {
    return simulator_.get_random().generate_below(2 * batch.size() + 1);
  }

  std::chrono::nanoseconds choose_network_delay() {
    return simulator_.get_options().scheduler.step_duration *
           simulator_.get_random().generate_log_uniform(kMaxNetworkDelaySteps);
  }

  // The controller stands in for the server's handler.
  void deliver_remainder_later(std::span<const PoolOperation> batch, BatchRunner::Cursor cursor) {
    Process& server = simulator_.get_controller();
    if (server.has_crashed()) return;
    server.spawn_fiber([&simulator = simulator_, &server, &sender = process_, state = state_,
                        runner = BatchRunner(simulator_, server, *state_),
                        delayed_batch = std::make_shared<DelayedBatch>(batch), cursor,
                        delay = choose_network_delay(),
                        access_count = choose_prefix_length(batch)]() mutable {
      server.sleep_for(delay);
      simulator.trace_event("receives the remainder of a batch of {}", sender.get_name());
      runner.run_batch(delayed_batch->operations, cursor, access_count);
    });
  }

  Simulator& simulator_;
  Process& process_;
  std::shared_ptr<ConnectionState> state_;
  std::optional<TrappingView> view_;
  std::optional<std::chrono::nanoseconds> start_time_;
};

}  // namespace

std::unique_ptr<PoolConnection> SimulatedPool::create_connection(uint64_t incarnation) {
  auto state = std::make_shared<ConnectionState>(ConnectionState{
      .incarnation = incarnation, .member_index = member_index_, .is_broken = is_remote()});
  simulator_.connections_.push_back(state);
  return std::make_unique<SimulatedConnection>(simulator_, process_, std::move(state));
}

Result<void> SimulatedPool::revoke_incarnation(uint64_t incarnation) {
  if (!is_remote()) return make_error(ENOTSUP, "a mapped pool cannot revoke an incarnation");
  simulator_.get_scheduler().take_step();
  if (process_.has_crashed()) return make_error(EIO, "{} has crashed", process_.get_name());
  if (process_.has_outage()) return make_error(ETIMEDOUT);
  simulator_.trace_event("revokes incarnation {:x}", incarnation);
  for (const auto& connection : simulator_.connections_) {
    if (connection->incarnation != incarnation || connection->member_index != member_index_)
      continue;
    connection->is_broken = true;
    ++connection->generation;
  }
  return {};
}

}  // namespace poolfs::simulation
