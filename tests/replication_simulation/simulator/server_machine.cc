#include "replication_simulation/simulator/server_machine.h"

#include "pool/partitioned/member_connection.h"
#include "pool/size_word.h"
#include "replication_simulation/simulator/durable_storage.h"
#include "replication_simulation/simulator/simulated_driver.h"
#include "server/session/host_session.h"
#include "tools/replicas/site_plan.h"

namespace poolfs::replication_simulation {
namespace {

// Longer than the hosts' poll period, as for a pool of a real size.
constexpr Duration kFirstAllocationTime = 400ms;
constexpr Duration kMaxExtensionTime = 200ms;
constexpr size_t kDirtyFlagIndex = to_integer(kDirtyFlagOffset) / sizeof(Word);
constexpr PoolOffset kChecksumAddress = get_high_water_mark_address(0);

std::vector<Region> list_local_regions(uint64_t file_size) {
  return {{kChecksumAddress, sizeof(Word)},
          {kDirtyFlagOffset, to_integer(kBatchHistoryOffset) - to_integer(kDirtyFlagOffset)},
          {PoolOffset{file_size - sizeof(Word)}, sizeof(Word)}};
}

}  // namespace

struct ServerMachine::Connection {
  std::shared_ptr<Socket> socket;
  bool is_log = false;
  std::optional<HostSession> host_session;
  std::optional<ControlSession> control_session;

  Result<void> transfer_bytes() {
    if (host_session) return host_session->transfer_bytes(*socket);
    ByteBuffer output;
    control_session->append_due_answers(output);
    Result<void> result = control_session->receive_frames(*socket, output);
    if (!output.empty()) socket->send_all(output);
    return result;
  }
};

struct ServerMachine::Process {
  Process(const PoolMemory& memory, std::shared_ptr<ServerProcess> shared_state)
      : context{.memory = memory, .key = {}, .process = std::move(shared_state)} {}

  SimulatedDriver& get_driver() { return static_cast<SimulatedDriver&>(*context.replica); }

  ServerContext context;
  std::list<Connection> connections;
};

ServerMachine::ServerMachine(Network& network, ServerMachines& machines, MachineOptions options)
    : network_(network),
      machines_(machines),
      options_(std::move(options)),
      node_{options_.replica.own_address},
      local_word_{network.generate_id(), network.generate_id()},
      remaining_allocation_time_(network.get_time() == 0s ? 0s : kFirstAllocationTime) {}

ServerMachine::~ServerMachine() = default;

std::optional<ReplicaStatus> ServerMachine::get_status() const {
  if (!process_ || !has_replica()) return std::nullopt;
  return process_->get_driver().get_status();
}

void ServerMachine::start_process() {
  is_started_ = true;
  if (process_ || (select_site_ && !select_site_())) return;
  network_.write_trace(node_.name, "starts");
  if (is_file_damaged_) file_.clear();
  start_server(
      std::shared_ptr<ServerProcess>(new ServerProcess{{}, {}, Arbiter(network_.generate_id())}));
}

PoolMemory ServerMachine::get_memory() {
  const std::span<std::byte> bytes = std::as_writable_bytes(std::span(file_));
  return can_grow() ? PoolMemory(bytes, options_.file_size, allocated_size_)
                    : PoolMemory(bytes, false);
}

uint64_t ServerMachine::load_size_word() const {
  return std::max(decode_size_word(file_[get_trailer_index() - 1]).value_or(0), options_.file_size);
}

// Like MemoryServer::extend_file(). Each extension takes a random time.
void ServerMachine::extend_file() {
  if (load_size_word() > allocated_size_)
    network_.record_check(make_error(EIO, "the size word of {} exceeds its file", node_.name));
  std::ignore = process_->get_driver().extend_file([this](uint64_t size) {
    remaining_extension_time_ -= kTickPeriod;
    if (remaining_extension_time_ <= 0s) allocated_size_ = size;
    return Result<void>();
  });
}

void ServerMachine::start_server(std::shared_ptr<ServerProcess> shared_state) {
  const uint64_t page_size =
      std::min(ContentChecksum::kDefaultPageSize, options_.replica.chunk_size);
  if (can_grow()) {
    // Like open_replica_file(), which truncates both files.
    allocated_size_ = load_size_word();
    std::ranges::fill(std::span(file_).subspan(allocated_size_ / sizeof(Word)), Word{});
    sums_file_.resize(
        ContentChecksum::compute_storage_size(get_memory(), allocated_size_, page_size));
    remaining_extension_time_ = network_.choose_duration(kMaxExtensionTime);
  }
  process_ = std::make_shared<Process>(get_memory(), std::move(shared_state));
  ++step_count_;
  if (!has_replica()) return;
  ReplicaConfiguration configuration{
      .name = node_.name,
      .options = options_.replica,
      .file = {.memory = get_memory(),
               .is_damaged = is_file_damaged_,
               .local_regions = list_local_regions(options_.file_size)},
      .mark_file_replicated = [] { return Result<void>(); }};
  configuration.options.process_id = process_->context.process->arbiter.get_run_id();
  if (!file_.empty()) {
    sums_file_.resize(
        ContentChecksum::compute_storage_size(get_memory(), options_.max_file_size, page_size));
    configuration.file.checksum_storage = sums_file_;
    configuration.file.checksum_address = kChecksumAddress;
    configuration.file.checksummed_region = {kChecksumAddress,
                                             options_.max_file_size - to_integer(kChecksumAddress)};
    configuration.file.size_word_address = PoolOffset{options_.file_size - 2 * sizeof(Word)};
    if (options_.is_durable) network_.record_check(start_storage(configuration));
  }
  if (!file_.empty() || is_file_damaged_) {
    configuration.file.identity = {.pool_id = 1, .file_size = options_.file_size};
  }
  process_->context.replica =
      std::make_unique<SimulatedDriver>(configuration, network_, machines_, node_, step_count_);
  if (storage_ && get_status()->checksum_state == ChecksumState::kDamaged)
    network_.record_check(make_error(EIO, "{} has recovered a torn file", node_.name));
  process_->get_driver().set_arbiters(options_.arbiter_addresses);
  process_->get_driver().set_assignment(assignment_);
  network_.start_timer(node_, process_, network_.choose_duration(1ms), [this] { handle_tick(); });
}

Result<void> ServerMachine::start_storage(ReplicaConfiguration& configuration) {
  if (!storage_) storage_ = std::make_unique<DurableStorage>(network_, node_, sums_file_.size());
  if (!std::exchange(is_image_current_, true)) storage_->replace_image(file_);
  configuration.disk.log = TRY(storage_->start_log(get_memory()));
  configuration.file.log = configuration.disk.log;
  configuration.file.checksum_storage = storage_->get_page_sums();
  process_->context.disk = configuration.disk;
  return {};
}

void ServerMachine::set_flush_time(Duration flush_time) {
  storage_->set_flush_time(flush_time, [this, flush_time] {
    if (!process_ || std::exchange(node_.is_paused, true)) return;
    static const Node kClock{"clock"};
    network_.start_timer(kClock, process_, flush_time, [this] {
      node_.is_paused = false;
      network_.retry_blocked_events();
    });
  });
}

// Destroying a session has effects that a killed process must not have.
void ServerMachine::stop_process() {
  is_started_ = false;
  if (process_ && has_replica()) process_->get_driver().disable_output();
  process_.reset();
  if (storage_) storage_->stop_log();
}

void ServerMachine::close_received_logs() {
  if (process_ && !node_.is_paused)
    process_->connections.remove_if(std::mem_fn(&Connection::is_log));
}

void ServerMachine::handle_tick() {
  network_.start_timer(node_, process_, kTickPeriod + network_.choose_duration(2ms),
                       [this] { handle_tick(); });
  process_->get_driver().run_step([this](Replica& replica) {
    if (is_overloaded_) replica.record_overload();
    replica.handle_tick();
    // The pool has no other member whose state could prevent this.
    replica.exclude_partner(replica.get_status().partner_process_id);
  });
  if (can_grow()) extend_file();
  if (file_.empty() || is_file_damaged_) maintain_file();
}

void ServerMachine::set_assignment(const ReplicaAssignment& assignment) {
  assignment_ = assignment;
  if (process_) process_->get_driver().set_assignment(assignment_);
}

void ServerMachine::remove_replica() {
  stop_process();
  replace_file({});
  is_started_ = true;
}

// Like ReplicaService::maintain_replica(). The restarted server keeps its arbiter.
void ServerMachine::maintain_file() {
  const auto is_source = [this](const Peer& peer) {
    return can_create_file_from(*peer.status, assignment_);
  };
  if (std::ranges::none_of(process_->get_driver().list_responsive_peers(), is_source)) return;
  remaining_allocation_time_ -= kTickPeriod;
  if (remaining_allocation_time_ > 0s) return;
  const std::shared_ptr<ServerProcess> shared_state = process_->context.process;
  const bool has_stale_bytes = is_file_damaged_;
  stop_process();
  format_file();
  for (size_t index = 0; has_stale_bytes && index < get_trailer_index(); ++index) {
    if (index != kDirtyFlagIndex) file_[index].value = network_.generate_id();
  }
  store_replica_record(get_memory(),
                       {.state = FileState::kIncomplete, .replica_id = network_.generate_id()});
  network_.write_trace(node_.name, "has prepared an incomplete file");
  is_started_ = true;
  start_server(shared_state);
}

void ServerMachine::format_file() {
  replace_file(FileContent(options_.max_file_size / sizeof(Word)));
  file_[kDirtyFlagIndex] = file_[get_trailer_index()] = local_word_;
}

void ServerMachine::replace_file(FileContent content, bool is_damaged) {
  file_ = std::move(content);
  is_file_damaged_ = is_damaged;
  is_image_current_ = false;
}

void ServerMachine::overwrite_file() {
  if (file_.empty() || !process_ || node_.is_paused) return;
  // The memory of a durable process is private, and its log notices the overwritten image.
  if (!storage_) std::ranges::fill(file_, Word{});
  is_file_damaged_ = true;
  process_->get_driver().run_step(&Replica::discard_file);
}

void ServerMachine::flip_bit(PoolOffset offset, unsigned bit_index) {
  network_.write_trace(node_.name, fmt::format("fault: flipped bit at {}", to_integer(offset)));
  get_memory().get_bytes({offset, 1})[0] ^= std::byte{1} << bit_index;
}

Result<ScrubReply> ServerMachine::scrub_file(ScrubMode mode) {
  const ByteBuffer request = make_frame(FrameType::kScrubRequest, ScrubRequest{0, mode});
  const ByteBuffer reply = TRY(handle_request(parse_frame(request)));
  return decode_message<ScrubReply>(FrameType::kScrubReply, parse_frame(reply));
}

Result<FileContent> ServerMachine::copy_shared_content() const {
  if (!storage_ &&
      (file_[kDirtyFlagIndex] != local_word_ || file_[get_trailer_index()] != local_word_)) {
    return make_error(EIO, "the dirty flag or the trailer of {} was overwritten", node_.name);
  }
  FileContent content = file_;
  for (const Region& region : list_local_regions(options_.file_size)) {
    std::fill_n(&content[to_integer(region.offset) / sizeof(Word)], region.size / sizeof(Word),
                Word{});
  }
  return content;
}

std::shared_ptr<Socket> ServerMachine::accept_connection(const Node& client, uint64_t control_id) {
  auto client_socket = std::make_shared<Socket>(network_, client, node_);
  network_.send_reliably(client, node_,
                         [this, &client, control_id, socket = client_socket->create_peer()] {
                           if (process_) add_connection(client, socket, control_id);
                         });
  return client_socket;
}

void ServerMachine::add_connection(const Node& client, const std::shared_ptr<Socket>& socket,
                                   uint64_t control_id) {
  ServerContext& context = process_->context;
  const auto connection = process_->connections.emplace(process_->connections.end());
  connection->socket = socket;
  connection->is_log = machines_.contains(client.name);
  const Waker waker = [socket = socket.get()] { socket->schedule_handler(); };
  if (control_id != 0) {
    connection->control_session.emplace(*context.process, context.replica.get(), control_id, waker,
                                        context.disk);
  } else {
    const auto close_later = [this, connection] {
      network_.start_timer(node_, connection->socket, network_.choose_duration(1ms),
                           [this, connection] { process_->connections.erase(connection); });
    };
    connection->host_session.emplace(context, close_later, Result<void>(), waker);
  }
  socket->set_handler([this, connection] {
    ++step_count_;
    const Result<void> result = connection->transfer_bytes();
    if (result) return;
    if (result.error().code == EPROTO) network_.record_check(result);
    process_->connections.erase(connection);
  });
  socket->schedule_handler();
}

void ServerMachine::receive_request(const Node& client, std::weak_ptr<void> owner,
                                    ByteBuffer request, ReplyHandler handle_reply,
                                    std::shared_ptr<PollConnection> connection) {
  if (client.stalled_server == &node_) return;
  if (client.is_reset_by(node_)) {
    return network_.start_timer(client, std::move(owner), 1us,
                                [handle_reply] { handle_reply(make_error(ECONNREFUSED)); });
  }
  const size_t size = request.size();
  auto deliver_request = [this, &client, owner = std::move(owner), request = std::move(request),
                          handle_reply = std::move(handle_reply),
                          connection = std::move(connection)] {
    const Result<ByteBuffer> reply = handle_request(parse_frame(request), connection.get());
    network_.send_datagram(node_, client, reply ? reply->size() : 0, [=] {
      if (!owner.expired()) handle_reply(reply.map(parse_frame));
    });
  };
  network_.send_datagram(client, node_, size, std::move(deliver_request));
}

Result<ByteBuffer> ServerMachine::handle_request(const Frame& request, PollConnection* connection) {
  if (!process_) return make_error(ECONNREFUSED);
  ++step_count_;
  Result<ByteBuffer> reply = request.type == FrameType::kArbiterRequest
                                 ? process_->context.process->arbiter.handle_request(request)
                                 : process_->get_driver().handle_request(request, connection);
  if (!reply) network_.record_check(tl::make_unexpected(reply.error()));
  return reply;
}

}  // namespace poolfs::replication_simulation
