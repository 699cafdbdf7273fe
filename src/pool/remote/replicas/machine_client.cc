#include "pool/remote/replicas/machine_client.h"

#include <condition_variable>
#include <thread>

namespace poolfs {
namespace {

constexpr std::chrono::seconds kMachineTimeout{1};
// A machine that is paused or cut off delays the opening of a pool by this much, and also by
// kMachineTimeout if the pool does not know all machines of the URL.
constexpr std::chrono::milliseconds kFetchGracePeriod{200};

}  // namespace

Result<MachineMessage> send_machine_request(ControlClient& client, const MachineMessage& request,
                                            const std::stop_token& stop_token) {
  const ByteBuffer frame = encode_machine_message(FrameType::kMachineRequest, request);
  const Frame reply = TRY(client.exchange_frames(frame, stop_token));
  if (reply.type == FrameType::kRefusal) return make_error(ENOTSUP, "its server has no --machines");
  return decode_machine_message(FrameType::kMachineReply, reply);
}

Result<MachineMessage> exchange_machine_table(const std::string& machine, const TokenKey& key,
                                              const MachineTable& table,
                                              const std::stop_token& stop_token) {
  const std::string address = TRY(get_replica_address(machine, 0));
  ControlClient client(address, key, kMachineTimeout);
  const ReplicaStatus status =
      TRY(client.fetch_status({.process_id = generate_random_id()}, stop_token));
  if (status.highest_level < kMachineTableLevel) {
    return make_error(EPROTONOSUPPORT, "its server supports only levels up to {}; upgrade it",
                      status.highest_level);
  }
  return send_machine_request(client, {{}, address, table}, stop_token);
}

std::vector<Result<MachineMessage>> exchange_machine_tables(
    const std::vector<std::string>& machines, const TokenKey& key, const MachineTable& table,
    std::chrono::milliseconds grace_period) {
  std::vector<Result<MachineMessage>> replies(machines.size());
  std::mutex mutex;
  std::condition_variable reply_received;
  size_t pending_count = machines.size();
  bool has_reply = false;
  std::vector<std::jthread> threads;
  for (size_t index = 0; index < machines.size(); ++index) {
    threads.emplace_back([&, index](const std::stop_token& stop_token) {
      replies[index] = exchange_machine_table(machines[index], key, table, stop_token);
      const std::scoped_lock lock(mutex);
      has_reply |= replies[index] || replies[index].error().code == EPROTONOSUPPORT;
      --pending_count;
      reply_received.notify_one();
    });
  }
  std::unique_lock lock(mutex);
  reply_received.wait(lock, [&] { return has_reply || pending_count == 0; });
  reply_received.wait_for(lock, grace_period, [&] { return pending_count == 0; });
  lock.unlock();
  threads.clear();
  return replies;
}

Result<SelectedPool> find_listed_pool(const std::vector<std::string>& machines,
                                      const TokenKey& key) {
  auto replies = exchange_machine_tables(machines, key, {}, kFetchGracePeriod);
  Result<SelectedPool> pool = select_pool(machines, replies);
  const bool is_conclusive = pool && (pool->has_all_machines || pool->pool_id == 0);
  if (is_conclusive || std::ranges::all_of(replies, has_answered)) return pool;
  auto later_replies = exchange_machine_tables(machines, key, {});
  for (size_t index = 0; index < machines.size(); ++index) {
    if (later_replies[index]) replies[index] = std::move(later_replies[index]);
  }
  return select_pool(machines, replies);
}

Result<MachineTable> fetch_machine_table(const std::vector<std::string>& machines,
                                         const TokenKey& key) {
  return TRY(find_listed_pool(machines, key)).table;
}

}  // namespace poolfs
