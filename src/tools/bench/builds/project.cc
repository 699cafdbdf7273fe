#include "tools/bench/builds/project.h"

#include <algorithm>
#include <cmath>
#include <numbers>

#include "tools/bench/patterns/object_content.h"

namespace poolfs::bench {
namespace {

constexpr size_t kProjectToBuildRatio = 4;

std::string get_output_name(const Action& action, size_t output_index) {
  return fmt::format("{}/output-{}", action.key, output_index);
}

}  // namespace

void Action::generate_output(size_t output_index, std::string& content) const {
  content.resize(outputs[output_index].size);
  fill_object(std::as_writable_bytes(std::span(content)), get_output_name(*this, output_index), {},
              /*version=*/0);
}

Result<void> Action::verify_output(size_t output_index, std::string_view content) const {
  TRY(verify_object(std::as_bytes(std::span(content)), get_output_name(*this, output_index)));
  return {};
}

Project::Project(uint64_t run_id, uint32_t build_action_count, double zipf_exponent,
                 const SizeDistribution& sizes)
    : run_id_(run_id),
      build_action_count_(build_action_count),
      zipf_exponent_(zipf_exponent),
      actions_(kProjectToBuildRatio * build_action_count),
      random_(build_action_count) {
  // Steps of the golden ratio cover the quantiles evenly, so that a small project has the mean too.
  double quantile = 0;
  for (size_t index = 0; index < actions_.size(); ++index) {
    actions_[index].outputs.resize(1 + index % (2 * kMeanOutputCount - 1));
    for (rpc::BlobDigest& output : actions_[index].outputs) {
      quantile = std::fmod(quantile + std::numbers::phi, 1);
      output.size = sizes.sample_size(quantile);
    }
    change_action(actions_[index]);
  }
}

std::vector<Action*> Project::list_actions() {
  std::vector<Action*> actions;
  actions.reserve(actions_.size());
  for (Action& action : actions_) actions.push_back(&action);
  return actions;
}

std::vector<Action*> Project::create_commit() {
  // Weighted sampling without replacement: the earliest of exponentially distributed times.
  std::vector<std::pair<double, Action*>> times;
  times.reserve(actions_.size());
  for (size_t rank = 0; rank < actions_.size(); ++rank) {
    const double weight = std::pow(static_cast<double>(rank + 1), -zipf_exponent_);
    times.emplace_back(std::exponential_distribution(weight)(random_), &actions_[rank]);
  }
  std::ranges::sort(times);
  std::vector<Action*> actions;
  actions.reserve(build_action_count_);
  for (const auto& [time, action] : std::span(times).first(build_action_count_)) {
    if (convert_to_uniform(random_()) < kChangedFraction) change_action(*action);
    actions.push_back(action);
  }
  return actions;
}

void Project::change_action(Action& action) {
  action.key = fmt::format("{:016x}-action-{}", run_id_, key_count_++);
  action.is_stored = false;
  std::string content;
  for (size_t index = 0; index < action.outputs.size(); ++index) {
    action.generate_output(index, content);
    action.outputs[index] = rpc::compute_blob_digest(content);
  }
}

}  // namespace poolfs::bench
