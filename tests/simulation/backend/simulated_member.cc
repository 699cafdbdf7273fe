// A SimulatedServer as one process sees it: the counterpart of RemotePool.
#include "pool/integrity/batch_history.h"
#include "pool/partitioned/partitioned_pool.h"
#include "simulation/backend/simulated_pool.h"

namespace poolfs::simulation {
namespace {

// A fault of a server affects every host, so it is rarer than a broken connection.
constexpr uint64_t kDisconnectionsPerServerFault = 16;
constexpr uint64_t kMaxOutageSteps = 65536;

class SimulatedMember final : public Pool {
 public:
  SimulatedMember(Simulator& simulator, Process& process, SimulatedServer& server)
      : simulator_(simulator),
        process_(process),
        server_(server),
        memory_(simulator, process, server.get_member_index()) {}

  const std::string& get_location() const override { return memory_.get_location(); }
  uint64_t get_size() const override { return server_.get_size(); }
  bool is_remote() const override { return true; }
  HistoryPoint get_latest_point() const override { return history_.get_latest_point(); }
  Result<void> revoke_incarnation(uint64_t incarnation) override {
    return memory_.revoke_incarnation(incarnation);
  }
  std::unique_ptr<PoolConnection> create_connection(uint64_t incarnation) override {
    return std::make_unique<Connection>(*this, memory_.create_connection(incarnation));
  }

 private:
  class Connection final : public PoolConnection {
   public:
    Connection(SimulatedMember& member, std::unique_ptr<PoolConnection> connection)
        : member_(member), server_(member.server_), connection_(std::move(connection)) {}

    Result<size_t> execute(std::span<PoolOperation> batch,
                           const std::stop_token& stop_token) override {
      member_.inject_server_fault();
      server_.count_request();
      server_.wait_until_available(member_.process_);
      std::vector<PoolOffset> offsets;
      for (PoolOperation& operation : batch) {
        offsets.push_back(
            std::exchange(operation.offset, server_.translate_offset(operation.offset)));
      }
      Result<size_t> result = connection_->execute(batch, stop_token);
      for (size_t index = 0; index < batch.size(); ++index) {
        PoolOperation& operation = batch[index];
        const uint64_t distance = to_integer(offsets[index]) - to_integer(operation.offset);
        operation.offset = offsets[index];
        if (const Region range = operation.get_resolved_range();
            operation.is_dependent() && range.size != 0) {
          operation.set_resolved_range({range.offset + distance, range.size});
        }
      }
      if (result && (run_id_ != server_.get_run_id() ||
                     !member_.history_.record_reply({run_id_, server_.advance_position()}))) {
        return make_error(ECONNRESET);
      }
      return result;
    }

    // The parts of a partitioned batch thus run in varying orders.
    void start_batch(std::span<PoolOperation> batch, const std::stop_token& stop_token) override {
      if (member_.simulator_.get_options().mean_batch_delay.count() != 0)
        return connection_->start_batch(batch, stop_token);
      if (member_.simulator_.get_random().is_one_in(2))
        started_result_ = execute(batch, stop_token);
    }
    Result<size_t> finish_batch(std::span<PoolOperation> batch,
                                const std::stop_token& stop_token) override {
      auto result = std::exchange(started_result_, std::nullopt);
      return result ? std::move(*result) : execute(batch, stop_token);
    }

    Result<void> reconnect(const std::stop_token& stop_token) override {
      server_.wait_until_available(member_.process_);
      TRY(connection_->reconnect(stop_token));
      run_id_ = server_.get_run_id();
      const HistoryPoint point = member_.get_latest_point();
      return member_.history_.accept_run(point, run_id_, server_.find_last_position(point.run_id));
    }

   private:
    SimulatedMember& member_;
    SimulatedServer& server_;
    std::unique_ptr<PoolConnection> connection_;
    uint64_t run_id_ = 0;
    std::optional<Result<size_t>> started_result_;
  };

  void inject_server_fault() {
    Random& random = simulator_.get_random();
    const SimulatorOptions& options = simulator_.get_options();
    if (simulator_.get_scheduler().get_fiber_identity() == nullptr ||
        !random.is_one_in(options.disconnect_period * kDisconnectionsPerServerFault)) {
      return;
    }
    server_.pause_for(options.scheduler.step_duration *
                      random.generate_log_uniform(kMaxOutageSteps));
    if (random.is_one_in(3)) return;
    random.is_one_in(2) ? server_.restart() : server_.cut_off();
  }

  Simulator& simulator_;
  Process& process_;
  SimulatedServer& server_;
  SimulatedPool memory_;
  ObservedHistory history_;
};

}  // namespace

std::shared_ptr<Pool> make_simulated_server_pool(Simulator& simulator, Process& process) {
  std::vector<std::shared_ptr<Pool>> members;
  for (SimulatedServer& server : simulator.get_servers()) {
    members.push_back(std::make_shared<SimulatedMember>(simulator, process, server));
  }
  return make_partitioned_pool("simulated pool", simulator.get_options().partitions,
                               std::move(members), process);
}

}  // namespace poolfs::simulation
