#include "tools/top/summary_reader.h"

#include <cstring>
#include <thread>

#include "host/host_table.h"

namespace poolfs::top {
namespace {

constexpr std::chrono::milliseconds kPollInterval{400};
constexpr uint32_t kMaxPollCount = 13;

// Returns the hosts with the summaries that `tracker` then takes to be current.
Result<std::vector<HostSummary>> poll_hosts(ReconnectingConnection& connection,
                                            SummaryTracker& tracker) {
  struct HostArea {
    HostInfo info;
    TrafficSummary summary;
  };
  static_assert(sizeof(HostArea) == kBlockTransferRecordOffset);

  const std::vector<HostWords> table = TRY(load_host_table(connection));
  std::vector<HostArea> areas(table.size());
  std::vector<HostSummary> hosts;
  std::vector<PoolOperation> reads;
  for (uint32_t index = 0; index < table.size(); ++index) {
    if (table[index].get_record().state == HostState::kFree) continue;
    hosts.push_back({index, table[index].get_record(), ""});
    reads.push_back(PoolOperation::make_read(
        connection.get_layout().get_host_info(HostIndex{index}), get_writable_bytes(areas[index])));
  }
  TRY(connection.execute_reads(reads));
  for (HostSummary& host : hosts) {
    const auto& [info, summary] = areas[host.index];
    if (info.incarnation == host.record.incarnation) {
      const std::string_view name(info.host_name.data(),
                                  strnlen(info.host_name.data(), info.host_name.size()));
      host.name = fmt::format("{}:{}", name, info.pid);
    }
    tracker.observe_summary(host.record.incarnation, summary);
    if (host.record.state == HostState::kLive)
      host.summary = tracker.find_current_summary(host.record.incarnation);
  }
  return hosts;
}

}  // namespace

void SummaryTracker::observe_summary(uint64_t incarnation, const TrafficSummary& summary) {
  const auto [position, is_first] = observations_.try_emplace(incarnation);
  Observation& observation = position->second;
  if (!summary.is_valid(incarnation)) return;
  if (!is_first && (!observation.summary || observation.summary->sequence != summary.sequence))
    ++observation.change_count;
  observation.summary = summary;
}

std::optional<TrafficSummary> SummaryTracker::find_current_summary(uint64_t incarnation) const {
  const auto position = observations_.find(incarnation);
  if (position == observations_.end() || position->second.change_count < 2) return std::nullopt;
  return position->second.summary;
}

std::optional<TrafficSummary> SummaryTracker::find_latest_summary(uint64_t incarnation) const {
  const auto position = observations_.find(incarnation);
  return position == observations_.end() ? std::nullopt : position->second.summary;
}

Result<std::vector<HostSummary>> load_latest_summaries(ReconnectingConnection& connection) {
  SummaryTracker tracker;
  std::vector<HostSummary> hosts = TRY(poll_hosts(connection, tracker));
  for (HostSummary& host : hosts) {
    if (host.record.state == HostState::kLive)
      host.summary = tracker.find_latest_summary(host.record.incarnation);
  }
  return hosts;
}

Result<std::vector<HostSummary>> collect_summaries(ReconnectingConnection& connection) {
  SummaryTracker tracker;
  const auto is_awaited = [](const HostSummary& host) {
    return host.record.state == HostState::kLive && !host.summary;
  };
  std::vector<HostSummary> hosts = TRY(poll_hosts(connection, tracker));
  for (uint32_t count = 0; count < kMaxPollCount && std::ranges::any_of(hosts, is_awaited);
       ++count) {
    std::this_thread::sleep_for(kPollInterval);
    hosts = TRY(poll_hosts(connection, tracker));
  }
  return hosts;
}

}  // namespace poolfs::top
