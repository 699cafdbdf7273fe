// A machine with a pool file and a server process. The process has the real HostSession,
// ControlSession, ReplicaDriver, Replica and Arbiter. This class takes the place of their sockets
// and threads, and of ReplicaService.
#pragma once

#include <list>

#include "pool/protocol/handshake.h"
#include "replication_simulation/simulator/socket.h"
#include "server/replication/replica_environment.h"

namespace poolfs {
struct PollConnection;
struct ReplicaConfiguration;
struct ServerProcess;
}  // namespace poolfs

namespace poolfs::replication_simulation {

class DurableStorage;
class ServerMachine;
using ServerMachines = std::map<std::string, ServerMachine>;  // By address.
using FileContent = std::vector<Word>;                        // Empty if absent or damaged.
// Receives an error if the machine has no process, and is never called if a message is lost.
using ReplyHandler = std::function<void(const Result<Frame>&)>;

struct MachineOptions {
  ReplicaOptions replica;  // Without a peer address, the machine is only an arbiter.
  std::vector<std::string> arbiter_addresses{};
  uint64_t file_size = 0;
  bool is_durable = false;
  uint64_t max_file_size = file_size;  // A durable replica cannot grow.
};

class ServerMachine {
 public:
  ServerMachine(Network& network, ServerMachines& machines, MachineOptions options);
  ~ServerMachine();

  Node& get_node() { return node_; }
  const std::string& get_address() const { return node_.name; }
  bool has_replica() const { return !options_.replica.peer_address.empty(); }
  // True while its process exists, also without a server.
  bool is_started() const { return is_started_; }
  bool is_running() const { return process_ != nullptr; }
  // Empty unless a replica is running.
  std::optional<ReplicaStatus> get_status() const;
  // Counts the events that its processes have handled.
  uint64_t get_step_count() const { return step_count_; }

  void start_process();
  // Like SIGKILL. A durable machine may also lose power.
  void stop_process();
  void close_received_logs();

  bool has_file() const { return !file_.empty() || is_file_damaged_; }
  bool has_intact_file() const { return !file_.empty() && !is_file_damaged_; }
  const FileContent& get_file() const { return file_; }
  // Returns the file with zeros in its local regions. Fails if a peer has changed those.
  Result<FileContent> copy_shared_content() const;
  // These require that no process runs.
  void format_file();
  void replace_file(FileContent content, bool is_damaged = false);
  // Overwrites the file, which the dirty flag of a running process detects.
  void overwrite_file();
  // No process notices this by itself.
  void flip_bit(PoolOffset offset, unsigned bit_index);
  // Like `poolfs fsck`, for a running replica.
  Result<ScrubReply> scrub_file(ScrubMode mode);

  // The machine keeps `assignment` through restarts.
  void set_assignment(const ReplicaAssignment& assignment);
  // A process starts its replica only if `select_site` returns true.
  void set_site_selector(std::function<bool()> select_site) {
    select_site_ = std::move(select_site);
  }
  // The process goes on without a replica and a file.
  void remove_replica();

  // For a durable replica that has a file. A step that waits for a flush pauses the machine.
  void set_flush_time(Duration flush_time);
  // As if requests queued in the server.
  void set_overloaded(bool is_overloaded) { is_overloaded_ = is_overloaded; }

  // A control connection skips the handshake, and has the ID `control_id`. 0 selects a host
  // session.
  std::shared_ptr<Socket> accept_connection(const Node& client, uint64_t control_id = 0);
  // `handle_reply` is not called after `owner` has expired.
  void receive_request(const Node& client, std::weak_ptr<void> owner, ByteBuffer request,
                       ReplyHandler handle_reply, std::shared_ptr<PollConnection> connection = {});

 private:
  struct Connection;
  struct Process;

  PoolMemory get_memory();
  size_t get_trailer_index() const { return options_.file_size / sizeof(Word) - 1; }
  bool can_grow() const { return options_.max_file_size != options_.file_size && !file_.empty(); }
  uint64_t load_size_word() const;
  void extend_file();
  void start_server(std::shared_ptr<ServerProcess> shared_state);
  Result<void> start_storage(ReplicaConfiguration& configuration);
  void handle_tick();
  void maintain_file();
  void add_connection(const Node& client, const std::shared_ptr<Socket>& socket,
                      uint64_t control_id);
  Result<ByteBuffer> handle_request(const Frame& request, PollConnection* connection = nullptr);

  Network& network_;
  ServerMachines& machines_;
  const MachineOptions options_;
  Node node_;
  FileContent file_;                                           // Has the maximum size.
  std::atomic<uint64_t> allocated_size_ = options_.file_size;  // If can_grow().
  Duration remaining_extension_time_{};
  std::vector<uint64_t> sums_file_;
  // Null unless the replica is durable. `file_` is then the memory of its latest process.
  std::unique_ptr<DurableStorage> storage_;
  bool is_image_current_ = false;  // The file was not replaced since the previous start.
  bool is_file_damaged_ = false;
  bool is_overloaded_ = false;
  ReplicaAssignment assignment_{options_.replica.peer_address,
                                options_.replica.prefers_primary_role};
  std::function<bool()> select_site_;
  bool is_started_ = false;
  const Word local_word_;               // The content of the file's dirty flag and trailer.
  Duration remaining_allocation_time_;  // Of the first file of a machine with a new address.
  uint64_t step_count_ = 0;
  std::shared_ptr<Process> process_;
};

}  // namespace poolfs::replication_simulation
