#include "server/replica_driver.h"

#include <spdlog/spdlog.h>
#include <sys/mman.h>

#include "common/bits.h"
#include "common/thread/interruptible_sleep.h"
#include "server/durable/image_scrub.h"

namespace poolfs {
namespace {

// A backlog that follows a stall of the whole process is no sign of an overload.
constexpr auto kMinStallDuration = 4 * kTickPeriod;
constexpr std::chrono::seconds kStallRecoveryDuration{1};

// In failover timeouts. The primary closes the log of a backup only after 5.
constexpr uint64_t kMaxDiskStallDuration = 4;

// The claimant of a request that only keeps the level of an unused arbiter known.
constexpr uint64_t kProbeId = UINT64_MAX;
constexpr uint64_t kProbeTickCount = 20;

bool is_probe_reply(const Frame& frame) {
  if (frame.type != FrameType::kArbiterReply) return false;
  const auto message = decode_message<ArbiterReply>(frame.type, frame);
  return message && message->request.claimant_id == kProbeId;
}

bool is_ticket_claim(std::span<const std::byte> request) {
  const Result<std::optional<Frame>> frame = take_frame(request);
  if (!frame || !*frame || (*frame)->type != FrameType::kArbiterRequest) return false;
  const auto message = decode_message<ArbiterRequest>(FrameType::kArbiterRequest, **frame);
  return message && message->ticket.number != 0;
}

}  // namespace

// Surrounds each step of the Replica.
class ReplicaDriver::Lock {
 public:
  explicit Lock(ReplicaDriver& driver) : driver_(driver), lock_(driver.mutex_) {
    driver.current_lock_ = this;
    driver.discard_overwritten_file();
  }
  ~Lock() {
    driver_.wake_released_sessions();
    driver_.current_lock_ = nullptr;
    if (link_to_flush_) link_to_flush_->flush_and_unlock(lock_);
  }

  // The step may append further bytes, and the system call must not hold the mutex.
  bool try_defer_flush(const std::shared_ptr<LogLink>& link) {
    if (link_to_flush_) return false;
    link_to_flush_ = link;
    return true;
  }

 private:
  ReplicaDriver& driver_;
  std::unique_lock<std::mutex> lock_;
  std::shared_ptr<LogLink> link_to_flush_;
};

class ReplicaDriver::Stream final : public LogStream {
 public:
  Stream(ReplicaDriver& driver, std::shared_ptr<LogLink> link)
      : driver_(driver), link_(std::move(link)) {}
  ~Stream() override {
    if (is_busy_) --driver_.busy_log_count_;
    link_->close_link();
  }

  void append_bytes(std::span<const std::byte> bytes) override {
    if (driver_.has_disk_failed() || !link_->append_bytes(bytes)) return;
    Lock* lock = driver_.current_lock_;
    if (lock == nullptr || !lock->try_defer_flush(link_)) link_->wake_sender();
  }

  void set_busy(bool is_busy) override {
    if (std::exchange(is_busy_, is_busy) == is_busy) return;
    link_->set_paced(is_busy);
    driver_.busy_log_count_ += is_busy ? 1 : -1;
  }

 private:
  ReplicaDriver& driver_;
  const std::shared_ptr<LogLink> link_;
  bool is_busy_ = false;
};

ReplicaDriver::ReplicaDriver(const ReplicaConfiguration& configuration, const TokenKey& key,
                             std::shared_ptr<DirtyFlag> dirty_flag,
                             std::unique_ptr<PageSumsFile> page_sums)
    : configuration_(configuration),
      key_(key),
      dirty_flag_(std::move(dirty_flag)),
      page_sums_(std::move(page_sums)),
      page_sums_guard_(
          page_sums_ ? std::make_unique<TruncationGuard>(page_sums_->get_mapped_bytes(),
                                                         "the sums file of " + configuration.name)
                     : nullptr),
      replica_(configuration.options, configuration.file, *this) {
  if (replica_.get_status().checksum_state == ChecksumState::kDamaged) {
    spdlog::warn(
        "{}: has a wrong checksum; it waits for a copy from its peer, or for `poolfs promote "
        "--force`",
        configuration.name);
  }
}

ReplicaDriver::~ReplicaDriver() {
  close_links();
  if (!page_sums_) return;
  Result<void> result = page_sums_->sync_files();
  if (result && configuration_.disk.log != nullptr && !has_disk_failed())
    result = page_sums_->invalidate_copies();
  if (!result) spdlog::warn("{}", describe_error(result.error()));
}

Result<void> ReplicaDriver::mark_file_replicated() {
  if (page_sums_) TRY(page_sums_->confirm_replica());
  return configuration_.mark_file_replicated();
}

void ReplicaDriver::discard_overwritten_file() {
  if (dirty_flag_ && !dirty_flag_->is_intact()) replica_.discard_file();
  if (has_disk_failed())
    replica_.abandon_file(describe_error(configuration_.disk.log->get_failure().error()));
}

bool ReplicaDriver::has_disk_failed() const {
  return configuration_.disk.log != nullptr && !configuration_.disk.log->get_failure();
}

// A sole replica waits for its disk, since no other could take its place. The files of one device
// time out together, since a call that needs several would otherwise wait for each in turn.
void ReplicaDriver::check_disk_progress() {
  const auto [log, loader, device_timeout_count] = configuration_.disk;
  if (log == nullptr) return;
  const bool is_stalled = loader->is_stalled();
  stalled_tick_count_ = log->is_stalled() || is_stalled ? stalled_tick_count_ + 1 : 0;
  const uint64_t max_tick_count = kMaxDiskStallDuration * configuration_.options.timeout_tick_count;
  if (stalled_tick_count_ > max_tick_count) ++*device_timeout_count;
  const uint64_t timeout_count = *device_timeout_count;
  if (std::exchange(observed_timeout_count_, timeout_count).value_or(timeout_count) ==
      timeout_count)
    return;
  const ReplicaStatus status = replica_.get_status();
  if (status.role != ReplicaRole::kBackup && status.backup_log_id == 0) return;
  log->record_failure({ETIMEDOUT, fmt::format("its disk has not answered for {} ms",
                                              max_tick_count * kTickPeriod.count())});
}

// With --machines, each arbiter is a machine with replicas, whose statuses have its level.
void ReplicaDriver::probe_idle_arbiters() {
  if (configuration_.options.file_index != kNoFileIndex) return;
  for (const std::string& address : arbiter_addresses_) {
    const auto entry = request_targets_.find(address);
    if (entry == request_targets_.end() || entry->second.idle_tick_count >= kProbeTickCount)
      send_request(address, make_frame(FrameType::kArbiterRequest, ArbiterRequest{kProbeId}));
  }
}

uint64_t ReplicaDriver::get_arbiter_level() {
  uint32_t level = kMaxLevel;
  if (configuration_.options.file_index != kNoFileIndex) return level;
  for (const std::string& address : arbiter_addresses_) {
    const auto entry = request_targets_.find(address);
    level = std::min(level, entry == request_targets_.end() ? 0 : entry->second.link->get_level());
  }
  return level;
}

void ReplicaDriver::start_timer() {
  timer_ = std::jthread(std::bind_front(&ReplicaDriver::run_timer, this));
  scrubber_ = std::jthread(std::bind_front(&ReplicaDriver::run_scrubber, this));
}

void ReplicaDriver::visit_replica(const std::function<void(Replica&)>& visit) {
  const Lock lock(*this);
  visit(replica_);
}

void ReplicaDriver::close_links() {
  timer_ = {};
  scrubber_ = {};
  const std::scoped_lock lock(mutex_);
  are_links_closed_ = true;
  for (const auto& link : links_) link->close_link();
}

// Ticks that a pause of this process has skipped are not made up for, so it blames no peer.
void ReplicaDriver::run_timer(const std::stop_token& stop_token) {
  pthread_setname_np(pthread_self(), "replica-timer");
  using Clock = std::chrono::steady_clock;
  const auto reported_delay = configuration_.options.timeout_tick_count * kTickPeriod / 2;
  Clock::time_point previous_end = Clock::now();
  Clock::time_point stall_time{};
  do {
    const Clock::time_point start = Clock::now();
    if (start - previous_end > kMinStallDuration) stall_time = start;
    const bool is_overloaded = has_backlog_.exchange(false, std::memory_order_relaxed) &&
                               start - stall_time > kStallRecoveryDuration;
    std::vector<std::shared_ptr<PeerLink>> finished_links;
    visit_replica([&](Replica& replica) {
      if (is_overloaded) replica.record_overload();
      replica.handle_tick();
      check_disk_progress();
      probe_idle_arbiters();
      finished_links = take_finished_links();
    });
    const Clock::time_point end = Clock::now();
    // This distinguishes a failover that an overloaded machine causes from one of the network.
    if (end - previous_end > reported_delay) {
      report_event(
          fmt::format("was stalled: its timer was not scheduled for {} ms, and its tick and the "
                      "wait for its mutex took {} ms",
                      (start - previous_end) / std::chrono::milliseconds(1),
                      (end - start) / std::chrono::milliseconds(1)));
    }
    previous_end = end;
  } while (sleep_unless_stopped(kTickPeriod, stop_token));
}

std::vector<std::shared_ptr<PeerLink>> ReplicaDriver::take_finished_links() {
  for (auto entry = request_targets_.begin(); entry != request_targets_.end();) {
    if (++entry->second.idle_tick_count <= configuration_.options.get_long_timeout()) {
      ++entry;
    } else {
      entry->second.link->close_link();
      entry = request_targets_.erase(entry);
    }
  }
  const auto finished = std::ranges::partition(links_, std::not_fn(&PeerLink::is_finished));
  std::vector<std::shared_ptr<PeerLink>> links(finished.begin(), finished.end());
  links_.erase(finished.begin(), finished.end());
  return links;
}

ReplicaStatus ReplicaDriver::get_status() {
  const Lock lock(*this);
  return replica_.get_status();
}

std::vector<Peer> ReplicaDriver::list_responsive_peers() {
  const Lock lock(*this);
  return replica_.get_peers().list_responsive_peers();
}

Result<void> ReplicaDriver::get_link_result(const std::string& address) {
  const Lock lock(*this);
  const auto entry = request_targets_.find(address);
  return entry == request_targets_.end() ? Result<void>() : entry->second.result;
}

bool ReplicaDriver::was_server_absent(const std::string& address) {
  const Lock lock(*this);
  const auto entry = request_targets_.find(address);
  return entry != request_targets_.end() && entry->second.was_absent;
}

void ReplicaDriver::set_arbiters(std::vector<std::string> addresses) {
  const Lock lock(*this);
  arbiter_addresses_ = std::move(addresses);
}

void ReplicaDriver::set_assignment(const ReplicaAssignment& assignment) {
  const Lock lock(*this);
  replica_.set_assignment(assignment);
}

void ReplicaDriver::exclude_partner(uint64_t process_id) {
  const Lock lock(*this);
  replica_.exclude_partner(process_id);
}

Result<void> ReplicaDriver::extend_file(
    const std::function<Result<void>(uint64_t size)>& extend_memory) {
  uint64_t size = 0;
  visit_replica([&](const Replica& replica) { size = replica.get_due_size(); });
  if (size == 0) return {};
  Result<void> result = page_sums_ ? page_sums_->extend_file(size) : Result<void>();
  if (result) result = extend_memory(size);
  if (!result)
    visit_replica([&](Replica& replica) { replica.record_growth_failure(result.error().code); });
  return result;
}

Result<PrimaryRun*> ReplicaDriver::find_run(uint64_t run_id) {
  PrimaryRun* run = replica_.get_primary_run();
  if (run == nullptr || run->get_history().get_run_id() != run_id) return make_error(ECANCELED);
  return run;
}

Result<ReplicaDriver::Admission> ReplicaDriver::admit_host(uint64_t previous_run_id) {
  const Lock lock(*this);
  PrimaryRun* run = replica_.get_primary_run();
  if (run == nullptr || !run->get_history().is_intact()) return make_error(ECANCELED);
  TRY(replica_.ensure_run_stored());
  const BatchHistory& history = run->get_history();
  return Admission{history.get_run_id(), TRY(history.find_last_position(previous_run_id)),
                   run->append_barrier()};
}

// Pages are hashed outside the mutex, which limits the throughput of a member. Only those that seem
// damaged, as they do during a concurrent change, are hashed again under it.
Result<ReplyPlan> ReplicaDriver::execute_batch(
    uint64_t run_id, std::span<PoolOperation> operations, const BackupRoute& route,
    const std::function<Result<void>()>& execute_operations) {
  std::vector<Region> written_regions = list_written_regions(operations);
  const bool can_write = !written_regions.empty();
  const uint64_t repair_version = replica_.get_repair_version();
  for (PoolOperation& operation : operations) {
    if (operation.is_dependent()) operation.set_resolved_range({});
  }
  if (!can_write) TRY(execute_operations());
  const PageIndexes suspect_pages = replica_.find_suspect_pages(operations);
  const ReplyPlan plan = TRY([&]() -> Result<ReplyPlan> {
    const Lock lock(*this);
    PrimaryRun* run = TRY(find_run(run_id));
    // This comes first, since a repair of the header would hide an older copy of the file.
    if (!run->get_history().is_intact()) return make_error(ECANCELED);
    replica_.record_host_contact();
    if (const auto refusal = replica_.verify_pages(suspect_pages))
      return run->refuse_batch(*refusal);
    if (!can_write && replica_.get_repair_version() != repair_version) return run->refuse_batch({});
    return replica_.execute_batch(operations, std::move(written_regions), route,
                                  execute_operations);
  }());
  if (can_write && !plan.refusal) verify_dependent_operations(operations, repair_version);
  return plan;
}

// Their ranges are known only after the batch has had its effects, so it cannot be refused. But a
// host must accept that they are skipped (invariant 6 of pool/pool.h).
void ReplicaDriver::verify_dependent_operations(std::span<PoolOperation> operations,
                                                uint64_t repair_version) {
  std::vector<PoolOperation> dependent_operations;
  std::ranges::copy_if(operations, std::back_inserter(dependent_operations),
                       &PoolOperation::is_dependent);
  const PageIndexes suspect_pages = replica_.find_suspect_pages(dependent_operations);
  const auto has_damaged_page = [&] {
    const Lock lock(*this);
    return replica_.verify_pages(suspect_pages).has_value();
  };
  if ((suspect_pages.empty() || !has_damaged_page()) &&
      replica_.get_repair_version() == repair_version) {
    return;
  }
  for (PoolOperation& operation : operations) {
    if (operation.is_dependent()) operation.set_resolved_range({});
  }
}

Result<uint64_t> ReplicaDriver::append_barrier(uint64_t run_id) {
  const Lock lock(*this);
  return TRY(find_run(run_id))->append_barrier();
}

Result<bool> ReplicaDriver::is_reply_released(uint64_t run_id, uint64_t required_sequence,
                                              const Waker& waker) {
  const Lock lock(*this);
  if (TRY(find_run(run_id))->get_released_sequence() >= required_sequence) return true;
  held_sessions_.emplace(required_sequence, &waker);
  return false;
}

void ReplicaDriver::wake_released_sessions() {
  const PrimaryRun* run = replica_.get_primary_run();
  const uint64_t released_sequence = run != nullptr ? run->get_released_sequence() : UINT64_MAX;
  while (!held_sessions_.empty() && held_sessions_.begin()->first <= released_sequence) {
    (*held_sessions_.extract(held_sessions_.begin()).mapped())();
  }
}

Result<ScrubReply> ReplicaDriver::scrub_region(Region region, ScrubMode mode,
                                               std::span<const Region> image_pages) {
  const PageIndexes suspect_pages = replica_.find_suspect_pages(region);
  const Lock lock(*this);
  ScrubReply reply = TRY(replica_.scrub_pages(suspect_pages, mode));
  for (const Region& page : image_pages) {
    // Otherwise the memory is damaged, and its repair rewrites the page. The header is always
    // suspect.
    if (page.offset != PoolOffset{} && !replica_.find_suspect_pages(page).empty()) continue;
    ++reply.damaged_page_count;
    if (mode == ScrubMode::kCount) continue;
    const LoggedChange change(configuration_.disk.log, page);
    report_event(fmt::format("rewrites the page at offset {}, which is damaged on its disk",
                             to_integer(page.offset)));
  }
  return reply;
}

// The first pass begins after one period, since the start has verified every page that is not
// paged.
void ReplicaDriver::run_scrubber(const std::stop_token& stop_token) {
  pthread_setname_np(pthread_self(), "replica-scrub");
  const auto period = configuration_.scrub_period;
  if (configuration_.file.memory.get_size() == 0 || !sleep_unless_stopped(period, stop_token))
    return;
  uint64_t step = 0;
  uint64_t segment_count = 0;
  do {
    segment_count = divide_up(replica_.load_required_size(), kScrubSegmentSize);
    // These fail only for a file that was overwritten.
    const Result<Region> segment = replica_.get_scrub_segment(step++ % segment_count);
    if (!segment) continue;
    std::vector<Region> image_pages;
    for (uint64_t index = 0;
         configuration_.disk.loader != nullptr && index < count_scrubbed_parts(*segment); ++index)
      read_scrubbed_part(configuration_.disk, *segment, index, image_pages);
    std::ignore = scrub_region(*segment, ScrubMode::kRepair, image_pages);
  } while (sleep_unless_stopped(
      std::max<std::chrono::milliseconds>(period / segment_count, std::chrono::milliseconds(1)),
      stop_token));
}

Result<Region> ReplicaDriver::get_scrub_segment(const Frame& request) const {
  return replica_.get_scrub_segment(
      TRY(decode_message<ScrubRequest>(request.type, request)).segment_index);
}

Result<ByteBuffer> ReplicaDriver::handle_scrub_request(const Frame& request,
                                                       std::span<const Region> image_pages) {
  const ScrubMode mode = TRY(decode_message<ScrubRequest>(request.type, request)).mode;
  const Region segment = TRY(get_scrub_segment(request));
  return make_frame(FrameType::kScrubReply, TRY(scrub_region(segment, mode, image_pages)));
}

Result<ByteBuffer> ReplicaDriver::handle_request(const Frame& request, PollConnection* connection) {
  if (request.type == FrameType::kScrubRequest) return handle_scrub_request(request);
  if (request.type == FrameType::kBackupQuery) return replica_.answer_backup_query(request);
  const Lock lock(*this);
  return replica_.handle_request(request, connection);
}

Result<ByteBuffer> ReplicaDriver::receive_log(uint64_t& log_id, std::span<const std::byte>& bytes) {
  const Lock lock(*this);
  return replica_.receive_log(log_id, bytes);
}

std::vector<Region> ReplicaDriver::list_hashed_regions(uint64_t hash_count) {
  const Lock lock(*this);
  return replica_.list_hashed_regions(hash_count);
}

void ReplicaDriver::handle_closed_log(uint64_t log_id) {
  const Lock lock(*this);
  replica_.handle_closed_log(log_id);
}

void ReplicaDriver::add_subscriber(uint64_t subscriber_id, const Waker& waker) {
  const Lock lock(*this);
  subscribers_.emplace(subscriber_id, &waker);
}

void ReplicaDriver::add_address_handler(const AddressHandler& handler) {
  const Lock lock(*this);
  address_handlers_.insert(&handler);
}

void ReplicaDriver::remove_address_handler(const AddressHandler& handler) {
  const Lock lock(*this);
  address_handlers_.erase(&handler);
}

void ReplicaDriver::announce_new_addresses() {
  const auto previous_addresses =
      std::exchange(announced_addresses_, replica_.get_status().peer_addresses);
  for (const std::string& address : announced_addresses_) {
    if (std::ranges::count(previous_addresses, address) != 0) continue;
    for (const AddressHandler* handler : address_handlers_) (*handler)(address);
  }
}

void ReplicaDriver::remove_waker(const Waker& waker) {
  const auto has_waker = [&](const auto& entry) { return entry.second == &waker; };
  const Lock lock(*this);
  std::erase_if(held_sessions_, has_waker);
  std::erase_if(subscribers_, has_waker);
}

void ReplicaDriver::notify_subscriber(uint64_t subscriber_id) {
  const auto entry = subscribers_.find(subscriber_id);
  if (entry != subscribers_.end()) (*entry->second)();
}

void ReplicaDriver::send_request(const std::string& address, ByteBuffer request) {
  if (are_links_closed_ || has_disk_failed()) return;
  // A winner whose disk is stalled would stop the member. The claim is repeated at each poll.
  if (stalled_tick_count_ > configuration_.options.timeout_tick_count / 2 &&
      is_ticket_claim(request)) {
    return;
  }
  RequestTarget& target = request_targets_[address];
  if (!target.link) {
    target.link = std::make_shared<RequestLink>(
        mutex_, address, key_, std::bind_front(&ReplicaDriver::handle_reply, this, address));
    links_.push_back(target.link);
  }
  target.idle_tick_count = 0;
  target.link->add_request(std::move(request));
}

// An outdated answer of the name service can connect a link to another machine, which answers too.
// A resolution can block, so it waits until the member cannot fail over anyway.
void ReplicaDriver::request_resolutions(const Frame& reply) {
  const ReplicaStatus own = replica_.get_status();
  const Result<ReplicaStatus> peer = decode_status(reply);
  const bool lacks_backup_ticket = peer && own.is_serving() && peer->role == ReplicaRole::kBackup &&
                                   peer->record.log_id == own.backup_log_id &&
                                   peer->has_valid_ticket == 0;
  if (own.is_claiming != 0 || (own.has_valid_ticket != 0 && !lacks_backup_ticket)) return;
  for (const auto& [address, target] : request_targets_) target.link->request_resolution();
}

void ReplicaDriver::handle_reply(const std::string& address, const Result<Frame>& reply) {
  discard_overwritten_file();
  const Result<void> result = reply.and_then([&](const Frame& frame) {
    return is_probe_reply(frame) ? Result<void>() : replica_.handle_reply(address, frame);
  });
  if (!result) replica_.handle_failed_request(address);
  if (reply) request_resolutions(*reply);
  announce_new_addresses();
  wake_released_sessions();
  RequestTarget& target = request_targets_[address];
  const int code = result ? 0 : result.error().code;
  target.was_absent |= code == ECONNREFUSED || code == ETIMEDOUT || code == EHOSTUNREACH;
  const Result<void> previous = std::exchange(target.result, result);
  if (!result && (previous || previous.error().code != result.error().code)) {
    spdlog::warn("{}: {}: {}", configuration_.name, address, describe_error(result.error()));
  }
}

std::unique_ptr<LogStream> ReplicaDriver::open_log(const std::string& address, uint64_t log_id) {
  const auto handle_frame = [this, log_id](const Frame& frame) {
    // A target that has received overwritten chunks must not get a ticket.
    discard_overwritten_file();
    Result<void> result = replica_.handle_acknowledgement(log_id, frame);
    wake_released_sessions();
    return result;
  };
  const auto handle_close = [this, log_id] {
    replica_.handle_closed_log(log_id);
    wake_released_sessions();
  };
  const auto link = std::make_shared<LogLink>(
      mutex_, address, key_,
      LogLink::Callbacks{.may_produce_bytes = [this] { return replica_.has_join(); },
                         .produce_bytes = [this] { return replica_.continue_join(); },
                         .handle_frame = handle_frame,
                         .handle_close = handle_close,
                         .prepare_bytes = [this] { prefault_join_region(); }});
  links_.push_back(link);
  return std::make_unique<Stream>(*this, link);
}

// Batches must not wait for the page faults of a join.
void ReplicaDriver::prefault_join_region() {
  std::unique_lock lock(mutex_);
  if (are_links_closed_) return;
  const Region region = replica_.get_next_join_region();
  const std::span<std::byte> bytes = configuration_.file.memory.get_bytes(region);
  lock.unlock();
  if (const PageLoader* loader = configuration_.disk.loader) loader->load_regions({&region, 1});
  madvise(bytes.data(), bytes.size(), MADV_POPULATE_READ);
}

void ReplicaDriver::report_event(const std::string& description) {
  spdlog::info("{} {}", configuration_.name, description);
}

}  // namespace poolfs
