// The three properties that poolfs needs from a fabric, each as a probe that all hosts run at once.
#pragma once

#include <array>
#include <string>
#include <vector>

#include "pool/pool.h"

namespace poolfs {

inline constexpr uint32_t kMaxFabricHosts = 256;
// The probes use the zero-filled bytes between these offsets.
inline constexpr PoolOffset kProbeAreaStart{uint64_t{64} << 10};
inline constexpr PoolOffset kProbeAreaEnd{uint64_t{2} << 20};

struct FabricReport {
  uint64_t increment_count = 0;         // Successful CASes of this host.
  uint64_t payload_count = 0;           // Distinct payloads of other hosts that it verified.
  uint64_t ordering_check_count = 0;    // Pairs of fenced stores that it compared.
  std::vector<std::string> violations;  // The first of each kind.
};

// One host's side of the probes.
class FabricProbes {
 public:
  FabricProbes(PoolConnection& connection, uint32_t host_index, uint32_t host_count);

  // Runs each probe once against each other host.
  Result<void> run_round();
  // Call after all hosts have stopped. `total_increment_count` is the sum of their reports.
  Result<void> check_totals(uint64_t total_increment_count);

  const FabricReport& get_report() const { return report_; }

 private:
  static constexpr size_t kHistorySize = 1024;

  struct Peer {
    uint32_t index = 0;
    uint64_t verified_version = 0;
    // Element `round % kHistorySize` is the peer's round that this host loaded in that round.
    std::array<uint64_t, kHistorySize> observed_rounds{};
  };

  Result<void> increment_counter();
  Result<void> publish_payload();
  Result<void> verify_payload(Peer& peer);
  Result<void> verify_store_ordering(Peer& peer);
  void add_violation(std::string_view kind, const std::string& detail);

  PoolConnection& connection_;
  uint32_t host_index_;
  std::vector<Peer> peers_;
  uint64_t round_ = 0;
  FabricReport report_;
};

Result<void> execute_single(PoolConnection& connection, PoolOperation operation);
Result<Word> load_single_word(PoolConnection& connection, PoolOffset offset);
// Returns true if the CAS succeeded.
Result<bool> swap_single_word(PoolConnection& connection, PoolOffset offset, Word expected,
                              Word desired);

}  // namespace poolfs
