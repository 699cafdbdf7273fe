// The source project whose commits `poolfs bench --builds` builds. Every run has the same sizes
// and the same sequence of commits, but its own keys and contents.
#pragma once

#include <random>
#include <span>
#include <string>
#include <vector>

#include "frontend/grpc/client/cache_client.h"
#include "tools/bench/patterns/distributions.h"

namespace poolfs::bench {

// A third of the requests then look up an action, 94% of those hit, and a twentieth are writes.
inline constexpr uint32_t kMeanOutputCount = 2;
inline constexpr double kChangedFraction = 0.06;
inline constexpr double kRequestsPerAction = 1 + kMeanOutputCount + kChangedFraction;

struct Action {
  std::string key;
  std::vector<rpc::BlobDigest> outputs;
  bool is_stored = false;  // An upload of the result succeeded during an earlier commit.

  // Resizes `content`, and fills it with the bytes of that output.
  void generate_output(size_t output_index, std::string& content) const;
  // Fails with EBADMSG unless `content` has exactly the bytes of that output.
  Result<void> verify_output(size_t output_index, std::string_view content) const;
};

class Project {
 public:
  // The project has four times the `build_action_count` actions of one build.
  Project(uint64_t run_id, uint32_t build_action_count, double zipf_exponent,
          const SizeDistribution& sizes);

  std::vector<Action*> list_actions();
  // Selects the actions that the builds of the next commit need, and changes some of them.
  std::vector<Action*> create_commit();

 private:
  void change_action(Action& action);

  uint64_t run_id_;
  uint32_t build_action_count_;
  double zipf_exponent_;
  uint64_t key_count_ = 0;
  std::vector<Action> actions_;  // By descending popularity.
  std::mt19937_64 random_;
};

}  // namespace poolfs::bench
