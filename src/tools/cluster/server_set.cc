#include "tools/cluster/server_set.h"

#include <numeric>

#include "admin/pool_member.h"
#include "common/net/socket_address.h"
#include "common/text.h"
#include "pool/pool_url.h"
#include "tools/replicas/replication_report.h"
#include "tools/replicas/stored_files.h"

namespace poolfs {
namespace {

constexpr std::chrono::milliseconds kStatusPollPeriod{20};

std::string add_suffixes(const std::string& name, uint32_t member_index, uint32_t replica_index) {
  return get_replica_path(get_member_path(name, member_index), replica_index);
}

// Returns the value of --token-file in `server_options`, or "".
std::string find_token_file(std::span<const std::string> server_options) {
  for (size_t index = 0; index < server_options.size(); ++index) {
    std::string_view value = server_options[index];
    if (take_field(value, '=') != "--token-file") continue;
    return std::string(
        value.empty() && index + 1 < server_options.size() ? server_options[index + 1] : value);
  }
  return "";
}

}  // namespace

std::string generate_loopback_address() {
  const auto generate_octet = [] { return 1 + generate_random_id() % 254; };
  return fmt::format("127.{}.{}.{}", generate_octet(), generate_octet(), generate_octet());
}

std::string get_server_name(uint32_t member_index, uint32_t replica_index) {
  return add_suffixes("server", member_index, replica_index);
}

ServerSet::ServerSet(std::filesystem::path directory, std::string ip_address,
                     std::vector<uint16_t> ports, uint32_t replica_count)
    : directory_(std::move(directory)),
      ip_address_(std::move(ip_address)),
      ports_(std::move(ports)),
      replica_count_(std::clamp(replica_count, 1U, 2U)) {}

Result<void> ServerSet::assign_addresses(const ServerCounts& counts) {
  ip_address_ = generate_loopback_address();
  replica_count_ = counts.replica_count;
  const bool needs_arbiter = counts.member_count == 1 && replica_count_ > 1;
  ports_.resize(counts.member_count * replica_count_ + (needs_arbiter ? 1 : 0));
  std::vector<FileDescriptor> sockets;  // Open until the end, so that the ports differ.
  for (uint16_t& port : ports_) {
    SocketAddress address = TRY(resolve_address(ip_address_ + ":0")).front();
    sockets.push_back(TRY(bind_socket(address)));
    port = TRY(split_address(address.format_text())).port;
  }
  return {};
}

std::filesystem::path ServerSet::get_pool_path(uint32_t member_index,
                                               uint32_t replica_index) const {
  return directory_ / add_suffixes("pool", member_index, replica_index);
}

std::string ServerSet::get_address(uint32_t index) const {
  return fmt::format("{}:{}", ip_address_, ports_[index]);
}

std::string ServerSet::get_url() const {
  std::string url(kTcpScheme);
  for (uint32_t index = 0; !is_arbiter(index); ++index) {
    if (index != 0) url += index % replica_count_ == 0 ? ',' : '+';
    url += get_address(index);
  }
  return url;
}

std::vector<Daemon> ServerSet::get_daemons() const {
  std::vector<Daemon> daemons;
  for (uint32_t index = 0; index < ports_.size(); ++index) {
    daemons.emplace_back(directory_, is_arbiter(index) ? "arbiter"
                                                       : get_server_name(index / replica_count_,
                                                                         index % replica_count_));
  }
  return daemons;
}

Result<void> ServerSet::restart_servers(std::optional<uint32_t> member_index,
                                        std::optional<uint32_t> replica_index,
                                        std::span<const std::string> server_options) const {
  if (member_index >= get_member_count()) {
    return make_error(EINVAL, "{}: there is no member {}; the members are 0 to {}",
                      directory_.string(), member_index.value_or(0), get_member_count() - 1);
  }
  if (replica_index >= replica_count_) {
    return make_error(EINVAL, "{}: there is no replica 1; see --replicas of `poolfs cluster up`",
                      directory_.string());
  }
  std::vector<Daemon> daemons = get_daemons();
  std::vector<const Daemon*> started_daemons;
  const TokenKey key = TRY(load_token_key(find_token_file(server_options)));
  for (const uint32_t index : compute_restart_order(key)) {
    const bool is_selected =
        (!member_index || member_index == index / replica_count_) &&
        (!replica_index || (replica_index == index % replica_count_ && !is_arbiter(index)));
    if (!is_selected) continue;
    TRY(stop_daemons({&daemons[index], 1}, kStopGracePeriod));
    TRY(start_server(daemons[index], index, server_options, key));
    started_daemons.push_back(&daemons[index]);
  }
  // A replica can fail after it has begun to listen, which also ends the wait for the catch-up.
  for (const Daemon* daemon : started_daemons) {
    TRY(daemon->wait_until_ready([daemon] { return daemon->is_running(); }));
  }
  return {};
}

// A server that is dead, paused or behind comes first, since its peer has the only current copy.
std::vector<uint32_t> ServerSet::compute_restart_order(const TokenKey& key) const {
  const std::vector<Daemon> daemons = get_daemons();
  std::vector<uint32_t> order(daemons.size());
  std::iota(order.begin(), order.end(), 0);
  const auto first_active = std::stable_partition(
      order.begin(), order.end(), [&](uint32_t index) { return !daemons[index].is_active(); });
  std::stable_partition(first_active, order.end(), [&](uint32_t index) {
    if (replica_count_ == 1 || is_arbiter(index)) return false;
    const MemberReport member =
        fetch_member_report({get_address(index ^ 1), get_address(index)}, key);
    const Result<ReplicaStatus>& peer = member.replicas.front().status;
    return peer && member.find_primary() == &*peer && member.find_backup() == nullptr;
  });
  return order;
}

Result<void> ServerSet::start_server(Daemon& daemon, uint32_t index,
                                     std::span<const std::string> server_options,
                                     const TokenKey& key) const {
  const uint32_t member_index = index / replica_count_;
  std::vector<std::string> arguments = {"serve",
                                        get_pool_path(member_index, index % replica_count_)};
  std::ranges::copy(server_options, std::back_inserter(arguments));
  if (is_arbiter(index)) {
    arguments = {"arbiter"};
    const std::string token_file = find_token_file(server_options);
    if (!token_file.empty()) arguments.push_back("--token-file=" + token_file);
  } else if (replica_count_ > 1) {
    arguments.push_back("--peer=" + get_address(index ^ 1));
    for (uint32_t distance = 2; distance < ports_.size(); ++distance) {
      arguments.push_back("--arbiter=" +
                          get_address((2 * member_index + distance) % ports_.size()));
    }
  }
  arguments.push_back("--listen=" + get_address(index));
  TRY(daemon.start(arguments));
  return daemon.wait_until_ready([&] {
    return daemon.read_output().find("listening on") != std::string::npos && !is_catching_up(key);
  });
}

// False also if a server is dead or paused, since redundancy may then never return.
bool ServerSet::is_catching_up(const TokenKey& key) const {
  if (replica_count_ == 1 || !std::ranges::all_of(get_daemons(), &Daemon::is_active)) return false;
  std::this_thread::sleep_for(kStatusPollPeriod);
  const auto members = fetch_member_reports(*parse_pool_url(get_url()), key);
  return !std::ranges::all_of(members, &MemberReport::is_redundant);
}

}  // namespace poolfs
