#include "client/workload.h"

#include <sys/prctl.h>

#include <algorithm>
#include <csignal>
#include <numeric>

namespace poolfs::fault {
namespace {

class Workload {
 public:
  explicit Workload(Session& session)
      : session_(session),
        parameters_(session.get_parameters()),
        random_(session.get_random()),
        keys_(parameters_.key_count, 0, parameters_.key_count,
              [](double rank) { return 1 / (rank + 1); }) {}

  void publish_key() {
    static constexpr std::array kCommitKinds = {EventKind::kRename, EventKind::kRenameNoReplace,
                                                EventKind::kLink};
    const auto size = static_cast<uint32_t>(std::clamp<double>(sizes_(random_), 8, kMaxObjectSize));
    if (should_use_grpc()) return store_action(size / 8 * 8);
    if (should_use_http()) return put_key(size);
    session_.publish_key(draw_key(), size / 8 * 8, kCommitKinds.at(commit_kinds_(random_)));
  }

  void fetch_key() {
    if (should_use_grpc()) {
      session_.fetch_action(draw_grpc_key());
      return;
    }
    const uint32_t key =
        parameters_.is_cache_tree && draw_below(10) == 0 ? kExchangedKey : draw_key();
    if (should_use_http()) {
      session_.get_key(key);
    } else {
      session_.fetch_key(key, draw_below(100) == 0);
    }
  }

  void evict_key() {
    const bool is_grpc_key = should_use_grpc();
    const bool is_http = should_use_http();
    const uint32_t key = is_grpc_key ? draw_grpc_key() : draw_key();
    is_http ? session_.delete_key(key) : session_.evict_key(key);
  }
  void reread_file() { session_.reread_held_file(); }
  void write_block() { session_.write_block(draw_below(parameters_.block_count)); }
  void read_block() { session_.read_block(draw_below(parameters_.block_count)); }

  // Races other hosts for the next renames of one token, from its current name.
  void advance_token() {
    const uint32_t token = parameters_.reserved_token_count +
                           draw_below(parameters_.token_count - parameters_.reserved_token_count);
    session_.list_directory(token % parameters_.directory_count);
    for (int count = 0; count < 12; ++count) session_.advance_token(token);
  }

  void probe_token() {
    const uint32_t token = draw_below(parameters_.token_count);
    session_.list_directory(token % parameters_.directory_count);
    for (int count = 0; count < 3; ++count) session_.probe_token(token);
  }

 private:
  uint32_t draw_below(uint32_t bound) { return static_cast<uint32_t>(random_() % bound); }
  uint32_t draw_key() {
    return parameters_.is_cache_tree && draw_below(10) == 0 ? kRecreatedKey : keys_(random_);
  }
  bool should_use_http() { return draw_below(3) == 0 && session_.find_http_listener(); }

  // Draws nothing without a listener.
  bool should_use_grpc() { return session_.find_grpc_listener() && draw_below(4) == 0; }
  uint32_t draw_grpc_key() { return kFirstGrpcKey + draw_below(kGrpcKeyCount); }

  void store_action(uint32_t size) {
    if (draw_below(8) == 0) return session_.abandon_blob(draw_grpc_key(), size);
    session_.store_action(draw_grpc_key(), size);
  }

  void put_key(uint32_t size) {
    // The listener streams a body of more than 1 MiB.
    if (draw_below(32) == 0) size = kMaxObjectSize - draw_below(kMaxObjectSize / 2);
    if (draw_below(8) == 0) return session_.abort_put(draw_key(), size / 8 * 8);
    session_.put_key(draw_key(), size / 8 * 8);
  }

  Session& session_;
  const Parameters& parameters_;
  std::mt19937_64& random_;
  std::discrete_distribution<uint32_t> keys_;
  std::discrete_distribution<size_t> commit_kinds_{8, 1, 1};
  std::lognormal_distribution<> sizes_{9.4, 1.3};  // Median 12 kB, mean 28 kB.
};

struct Job {
  void (Workload::*run)();
  double peak_rate;
};

// A key is present for 4000 / (4000 + 2400) of the time, which splits fetches 10,000 to 6,000.
constexpr std::array<Job, 8> kJobs = {{{&Workload::publish_key, 4000},
                                       {&Workload::fetch_key, 16000},
                                       {&Workload::evict_key, 2400},
                                       {&Workload::reread_file, 300},
                                       {&Workload::write_block, 100},
                                       {&Workload::read_block, 200},
                                       {&Workload::advance_token, 100},
                                       {&Workload::probe_token, 60}}};

// Returns false if one of `signals` arrives first.
bool sleep_unless_signalled(const sigset_t& signals, Time duration) {
  duration = std::max<Time>(duration, 0);
  const timespec timeout{duration / kSecond, duration % kSecond};
  return sigtimedwait(&signals, nullptr, &timeout) < 0;
}

// SIGTERM is blocked, so that the request to stop interrupts no call.
sigset_t block_stop_signal() {
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGTERM);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  prctl(PR_SET_PDEATHSIG, SIGTERM);
  return signals;
}

}  // namespace

void run_workload(Session& session, double load) {
  const sigset_t signals = block_stop_signal();
  std::array<double, kJobs.size()> rates{};
  std::ranges::transform(kJobs, rates.begin(), &Job::peak_rate);
  std::discrete_distribution<size_t> jobs(rates.begin(), rates.end());
  std::exponential_distribution<> gaps(load * std::reduce(rates.begin(), rates.end()) / kSecond);
  Workload workload(session);
  const Clock local_clock;
  Time due_time = local_clock.get_time();
  while (sleep_unless_signalled(signals, due_time - local_clock.get_time())) {
    if (!session.connect()) {
      due_time = local_clock.get_time() + kSecond / 50;
      continue;
    }
    (workload.*kJobs.at(jobs(session.get_random())).run)();
    // A client makes up for at most a second, so a resumed host does not flood the others.
    due_time = std::max(due_time, local_clock.get_time() - kSecond) +
               static_cast<Time>(gaps(session.get_random()));
  }
  session.connect();
}

void run_lock_workload(Session& session) {
  const sigset_t signals = block_stop_signal();
  while (sleep_unless_signalled(signals, kSecond / 200)) {
    if (session.connect()) session.increment_counter(session.get_random()() % kCounterCount);
  }
}

int change_directories(Session& session) {
  constexpr uint64_t kAttemptCount = 8;
  int change_count = 0;
  const uint64_t first_index = session.get_random()() % 2;
  for (uint64_t index = first_index; index < first_index + kAttemptCount && session.connect();
       ++index) {
    if (index % 2 == 0) {
      change_count += session.exchange_directory() == 0 ? 1 : 0;
    } else {
      session.evict_key(kRecreatedKey);
      change_count += session.recreate_directories() == 0 ? 1 : 0;
      session.publish_key(kRecreatedKey, sizeof(Value), EventKind::kRename);
    }
  }
  return change_count;
}

void audit_objects(Session& session) {
  if (!session.connect()) throw std::runtime_error("the audit cannot open its mount");
  const Parameters& parameters = session.get_parameters();
  for (uint32_t key = 0; key < parameters.key_count; ++key) session.fetch_key(key);
  if (parameters.is_cache_tree) {
    for (const uint32_t key : {kExchangedKey, kRecreatedKey}) session.fetch_key(key);
  }
  for (uint32_t block = 0; block < parameters.block_count; ++block) session.read_block(block);
  for (uint32_t directory = 0; directory < parameters.directory_count; ++directory) {
    session.list_directory(directory);
  }
}

}  // namespace poolfs::fault
