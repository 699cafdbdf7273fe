#include "tools/bench/client.h"

#include <algorithm>
#include <thread>

#include "common/bits.h"
#include "poolfs/types.h"
#include "tools/bench/patterns/object_content.h"

namespace poolfs::bench {
namespace {

constexpr size_t kMaxRemoteWriterCount = 64;
constexpr auto kReopenDelay = std::chrono::milliseconds(10);

// Another run may have published the shared names with the largest size distribution.
constexpr size_t kMinBufferSize = size_t{4} << 20;
// The start of the buffer has a slot for each metadata file.
constexpr size_t kObjectOffset = kMaxEntryFileCount * kMaxMetadataSize;

// The set-up runs as fast as it can, which may overload a listener.
Result<void> retry_overload(const auto& store_object) {
  for (;; std::this_thread::sleep_for(std::chrono::milliseconds(250))) {
    Result<void> result = store_object();
    if (result || result.error().code != EBUSY) return result;
  }
}

Clock::time_point wait_for_start(Client::ScheduledTime scheduled_time) {
  if (!scheduled_time) return Clock::now();
  std::this_thread::sleep_until(*scheduled_time);
  return *scheduled_time;
}

EntryName get_shared_name(uint64_t rank) { return {rank, fmt::format("shared-{}", rank)}; }

uint64_t get_object_key(uint64_t run_id, size_t client_index, uint64_t number) {
  return mix_bits(mix_bits(run_id + client_index) + number);
}

EntryName get_object_name(uint64_t run_id, size_t client_index, uint64_t number) {
  const uint64_t key = get_object_key(run_id, client_index, number);
  return {key, fmt::format("{:016x}{:016x}", key, run_id)};
}

uint64_t sum_allocated_bytes(const Entry& entry) {
  uint64_t sum = 0;
  for (const EntryFile& file : entry) sum += round_up(file.content.size(), kBlockSize);
  return sum;
}

// A fetch reads the last file first, and then the object.
const std::string& get_absent_path(const Entry& entry) {
  if (!entry.back().is_fetched) return entry.back().path;
  return std::ranges::find(entry, size_t{0}, &EntryFile::metadata_size)->path;
}

}  // namespace

Client::Client(const Run& run, uint32_t client_index)
    : run_(run),
      workload_(run.workload),
      client_index_(client_index),
      directory_index_(client_index / workload_.clients_per_directory),
      peers_(workload_.are_directories_separate ? run.get_directory_clients(directory_index_)
                                                : run.clients),
      state_(run.clients[client_index]),
      timeline_{workload_.faulty_directories.contains(directory_index_) ? run.timeline.first(0)
                                                                        : run.timeline,
                get_interval_length(workload_.duration)},
      random_(run.id + client_index),
      operation_distribution_(workload_.mix.begin(), workload_.mix.end()),
      buffer_(kObjectOffset + std::max(kMinBufferSize, run.sizes.get_max_size() + 1)) {}

Result<void> Client::prepare_cache() {
  target_ = TRY(make_target(workload_.directories[directory_index_], workload_, run_.pattern));
  TRY(target_->open_root("."));
  TRY(target_->ensure_directory(workload_.cache_name));
  for (const std::string& path : run_.pattern.list_directories()) {
    TRY(target_->ensure_directory(path));
    ++state_.progress_count;
  }
  do {
    TRY(retry_overload([&] { return add_object(kCreate, {}); }));
    ++state_.progress_count;
  } while (workload_.should_prefill && !is_working_set_exceeded());
  TRY(evict_excess_objects());
  // The shared names come last, so that an external eviction removes them last.
  for (uint64_t rank = workload_.machine_index * peers_.size() + client_index_ % peers_.size();
       rank < workload_.shared_name_count; rank += workload_.machine_count * peers_.size()) {
    if (!has_entry(get_shared_name(rank)))
      TRY(retry_overload([&] { return replace_shared_object(rank, {}); }));
    ++state_.progress_count;
  }
  return {};
}

void Client::run_operation(ScheduledTime scheduled_time) {
  is_measuring_ = true;
  const auto operation = static_cast<Operation>(operation_distribution_(random_));
  const Result<void> result = dispatch_operation(operation, scheduled_time).and_then([this] {
    return evict_excess_objects();
  });
  ++state_.progress_count;
  if (result) return;
  state_.statistics.errors.record_failure(describe_error(result.error()));
  timeline_.record_error(Clock::now() - run_.control.start_time);
  if (result.error().code == ENOSPC) ++state_.statistics.no_space_errors;
  if (result.error().code == ENOTCONN) {
    // The mount's daemon is gone. The next operation retries if it has not been restarted yet.
    std::this_thread::sleep_for(kReopenDelay);
    std::ignore = target_->open_root(workload_.cache_name);
  }
}

Result<void> Client::remove_objects() {
  is_measuring_ = false;
  if (workload_.should_keep_objects || !workload_.should_evict()) return {};
  for (; state_.evicted_count < state_.published_count; ++state_.progress_count) {
    TRY(evict_oldest_object());
  }
  return {};
}

uint64_t Client::sample_rank(uint64_t count) {
  return sample_zipf_rank(std::max<uint64_t>(count, 1), sample_uniform(), workload_.zipf_exponent);
}

Client::PresentObject Client::select_present_object() {
  if (sample_uniform() * 100 < workload_.shared_hit_percent) {
    return {get_shared_name(sample_rank(workload_.shared_name_count)), true};
  }
  if (!remote_writers_.empty() && random_() % workload_.machine_count != 0) {
    const Writer& writer = remote_writers_[random_() % remote_writers_.size()];
    const uint64_t number = writer.published_count - 1 - sample_rank(writer.published_count);
    return {get_object_name(writer.run_id, writer.client_index, number)};
  }
  const ClientState& owner = peers_[random_() % peers_.size()];
  // In this order of loads the window is never empty: a client keeps its newest object.
  const uint64_t oldest_number = owner.evicted_count;
  const uint64_t end_number = owner.published_count;
  const uint64_t number = end_number - 1 - sample_rank(end_number - oldest_number);
  const auto owner_index = static_cast<size_t>(&owner - run_.clients.data());
  return {get_object_name(run_.id, owner_index, number), false, &owner, number};
}

// The complement of the run's ID distinguishes the stem from those of objects.
EntryName Client::make_unique_name(uint64_t key) {
  return {key, fmt::format("{:016x}{:016x}",
                           get_object_key(run_.id, client_index_, unique_name_count_++), ~run_.id)};
}

Entry Client::make_entry(const EntryName& name, size_t object_size) {
  Entry entry = run_.pattern.make_entry(name);
  for (size_t index = 0; index < entry.size(); ++index) {
    EntryFile& file = entry[index];
    file.content = file.metadata_size == 0
                       ? std::span(buffer_).subspan(kObjectOffset, object_size)
                       : std::span(buffer_).subspan(index * kMaxMetadataSize, file.metadata_size);
  }
  return entry;
}

// Each buffer is larger than any correct content, so that a fetch detects excess bytes.
Entry Client::make_fetch_entry(const EntryName& name) {
  Entry entry = make_entry(name, buffer_.size() - kObjectOffset);
  for (EntryFile& file : entry) {
    if (file.metadata_size > 0) file.content = {file.content.data(), kMaxMetadataSize};
  }
  return entry;
}

bool Client::has_entry(const EntryName& name) const {
  return std::ranges::all_of(run_.pattern.make_entry(name), [this](const EntryFile& file) {
    return target_->has_file(file.path);
  });
}

uint64_t Client::get_object_size(uint64_t number) const {
  return run_.sizes.sample_size(convert_to_uniform(get_object_key(run_.id, client_index_, number)));
}

bool Client::is_working_set_exceeded() const {
  return allocated_bytes_ > run_.max_bytes_per_client || file_count_ > run_.max_files_per_client;
}

Result<void> Client::dispatch_operation(Operation operation, ScheduledTime scheduled_time) {
  switch (operation) {
    case kRace:
      return replace_shared_object(sample_rank(workload_.shared_name_count), scheduled_time);
    case kHit:
      return fetch_present_object(scheduled_time);
    case kMiss:
      return fetch_absent_object(scheduled_time);
    default:
      return add_object(operation, scheduled_time);
  }
}

Result<void> Client::store_entry(Operation operation, uint64_t key, const Entry& entry,
                                 ScheduledTime scheduled_time) {
  const Writer writer{run_.id, client_index_, static_cast<uint32_t>(state_.published_count)};
  uint64_t size = 0;
  for (const EntryFile& file : entry) {
    fill_object(file.content, file.path, writer, random_());
    size += file.content.size();
  }
  const EntryName temporary_name = make_unique_name(key);
  const Clock::time_point start_time = wait_for_start(scheduled_time);
  TRY(target_->store_entry(entry, operation, temporary_name));
  record_latency(operation, start_time);
  if (is_measuring_) state_.statistics.written_bytes += size;
  return {};
}

Result<void> Client::add_object(Operation operation, ScheduledTime scheduled_time) {
  const uint64_t number = state_.published_count;
  const EntryName name = get_object_name(run_.id, client_index_, number);
  const Entry entry = make_entry(name, get_object_size(number));
  if (Result<void> result = store_entry(operation, name.key, entry, scheduled_time); !result) {
    // The files before the one that failed are in place, and no eviction would remove them.
    for (const EntryFile& file : std::span(entry).first(entry.size() - 1)) {
      std::ignore = target_->remove_file(file.path);
    }
    return result;
  }
  allocated_bytes_ += sum_allocated_bytes(entry);
  file_count_ += entry.size();
  ++state_.published_count;
  return {};
}

Result<void> Client::replace_shared_object(uint64_t rank, ScheduledTime scheduled_time) {
  const uint64_t size = run_.sizes.sample_size(sample_uniform());
  return store_entry(kRace, rank, make_entry(get_shared_name(rank), size), scheduled_time);
}

Result<void> Client::fetch_present_object(ScheduledTime scheduled_time) {
  const Clock::time_point start_time = wait_for_start(scheduled_time);
  const PresentObject object = select_present_object();
  Entry entry = make_fetch_entry(object.name);
  if (TRY(accept_absence(target_->fetch_entry(entry)))) {
    record_latency(kHit, start_time);
    check_entry(entry, object.is_shared);
  } else if (workload_.has_external_eviction ||
             (object.owner != nullptr && object.number < object.owner->evicted_count)) {
    record_latency(kMiss, start_time);
    ++state_.statistics.evicted_hits;
  } else {
    state_.statistics.wrong_answers.record_failure(get_absent_path(entry) +
                                                   ": published, but not found");
  }
  return {};
}

Result<void> Client::fetch_absent_object(ScheduledTime scheduled_time) {
  Entry entry = make_fetch_entry(make_unique_name(random_()));
  const Clock::time_point start_time = wait_for_start(scheduled_time);
  if (TRY(accept_absence(target_->probe_entry(entry)))) {
    state_.statistics.wrong_answers.record_failure(entry.back().path +
                                                   ": never published, but found");
  } else {
    record_latency(kMiss, start_time);
  }
  return {};
}

Result<void> Client::evict_oldest_object() {
  const uint64_t number = state_.evicted_count++;
  const Entry entry =
      make_entry(get_object_name(run_.id, client_index_, number), get_object_size(number));
  allocated_bytes_ -= sum_allocated_bytes(entry);
  file_count_ -= entry.size();
  const Clock::time_point start_time = Clock::now();
  bool is_complete = true;
  for (const EntryFile& file : entry) {
    if (TRY(accept_absence(target_->remove_file(file.path)))) continue;
    is_complete = false;
    state_.statistics.wrong_answers.record_failure(file.path +
                                                   ": published, but not found by unlink");
  }
  if (is_complete) record_latency(kEvict, start_time);
  return {};
}

Result<void> Client::evict_excess_objects() {
  while (workload_.should_evict() && is_working_set_exceeded() &&
         state_.published_count - state_.evicted_count > 1) {
    TRY(evict_oldest_object());
  }
  return {};
}

void Client::check_entry(const Entry& entry, bool is_shared) {
  Statistics& statistics = state_.statistics;
  for (const EntryFile& file : entry) {
    if (!file.is_fetched) continue;
    const Result<Writer> writer = verify_file(file, is_shared);
    if (workload_.should_ignore_content) continue;
    if (!writer) {
      statistics.wrong_answers.record_failure(describe_error(writer.error()));
      continue;
    }
    statistics.verified_bytes += file.content.size();
    if (file.metadata_size > 0) continue;
    const bool is_other_run = writer->run_id != run_.id;
    if (is_other_run) ++statistics.cross_run_hits;
    if (is_other_run ||
        writer->client_index / workload_.clients_per_directory != directory_index_) {
      ++statistics.cross_client_hits;
    }
    if (is_other_run && is_shared) record_remote_writer(*writer);
  }
}

void Client::record_remote_writer(const Writer& writer) {
  if (writer.run_id >> 32 != run_.id >> 32 || writer.published_count == 0) return;
  if (remote_writers_.size() < kMaxRemoteWriterCount) {
    remote_writers_.push_back(writer);
  } else {
    remote_writers_[random_() % kMaxRemoteWriterCount] = writer;
  }
}

void Client::record_latency(Operation operation, Clock::time_point start_time) {
  if (!is_measuring_) return;
  const Clock::duration latency = Clock::now() - start_time;
  state_.statistics.latencies[operation].record_latency(latency);
  timeline_.record_operation(operation, start_time - run_.control.start_time, latency);
}

}  // namespace poolfs::bench
