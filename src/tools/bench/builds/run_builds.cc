#include "tools/bench/builds/run_builds.h"

#include <algorithm>
#include <barrier>
#include <cmath>
#include <thread>

#include "tools/bench/builds/build_job.h"

namespace poolfs::bench {
namespace {

using Seconds = std::chrono::duration<double>;

// Has one thread for each job. The threads access the members only within run_commit().
class BuildFarm {
 public:
  // Each host has the same number of consecutive `jobs`.
  BuildFarm(std::vector<BuildJob> jobs, size_t host_count)
      : jobs_(std::move(jobs)),
        outcomes_(jobs_.size()),
        next_indices_(host_count),
        barrier_(std::ssize(jobs_) + 1) {
    for (size_t index = 0; index < jobs_.size(); ++index) {
      threads_.emplace_back([this, index] { run_job(index); });
    }
  }
  BuildFarm(const BuildFarm&) = delete;
  BuildFarm& operator=(const BuildFarm&) = delete;
  ~BuildFarm() {
    is_stopping_ = true;
    barrier_.arrive_and_wait();
  }

  // Builds `actions` on the first `host_count` hosts. Returns the time at which each build ended.
  std::vector<Clock::time_point> run_commit(std::vector<Action*> actions, size_t host_count) {
    actions_ = std::move(actions);
    for (size_t host = 0; host < next_indices_.size(); ++host) {
      next_indices_[host] = host < host_count ? 0 : actions_.size();
    }
    barrier_.arrive_and_wait();
    barrier_.arrive_and_wait();
    std::vector<Clock::time_point> end_times(next_indices_.size());
    for (size_t index = 0; index < jobs_.size(); ++index) {
      Clock::time_point& end_time = end_times[get_host_index(index)];
      end_time = std::max(end_time, outcomes_[index].end_time);
      for (Action* action : outcomes_[index].stored_actions) action->is_stored = true;
    }
    end_times.resize(host_count);
    return end_times;
  }

  BuildStatistics take_statistics() {
    BuildStatistics total;
    for (BuildJob& job : jobs_) total.merge_from(std::exchange(job.get_statistics(), {}));
    return total;
  }

 private:
  struct Outcome {
    std::vector<Action*> stored_actions;
    Clock::time_point end_time;
  };

  size_t get_host_index(size_t job_index) const {
    return job_index * next_indices_.size() / jobs_.size();
  }

  void run_job(size_t index) {
    for (barrier_.arrive_and_wait(); !is_stopping_; barrier_.arrive_and_wait()) {
      outcomes_[index] = {jobs_[index].run_actions(actions_, next_indices_[get_host_index(index)]),
                          Clock::now()};
      barrier_.arrive_and_wait();
    }
  }

  std::vector<BuildJob> jobs_;
  std::vector<Outcome> outcomes_;
  std::vector<std::atomic<size_t>> next_indices_;  // In `actions_`, for each host.
  std::vector<Action*> actions_;
  bool is_stopping_ = false;
  std::barrier<> barrier_;
  std::vector<std::jthread> threads_;
};

Result<std::vector<BuildJob>> create_jobs(const Workload& workload) {
  std::vector<BuildJob> jobs;
  for (const std::string& url : workload.directories) {
    for (uint32_t index = 0; index < workload.clients_per_directory; ++index) {
      jobs.emplace_back(TRY(BuildCache::open(url, workload)), url, workload.has_external_eviction);
    }
  }
  return jobs;
}

// A commit starts when the builds of the previous one have ended, and not before its schedule.
BuildReport measure_commits(const Workload& workload, Project& project, BuildFarm& farm) {
  const size_t host_count = workload.directories.size();
  const bool is_open_loop = workload.rate > 0;
  const double request_count =
      kRequestsPerAction * workload.build_action_count * static_cast<double>(host_count);
  const Seconds interval(is_open_loop ? request_count / workload.rate : 0);
  BuildReport report;
  std::vector<Action*> actions = project.create_commit();
  const Clock::time_point start_time = Clock::now();
  for (double commit_index = 0;; ++commit_index) {
    const Seconds offset = is_open_loop ? commit_index * interval : Clock::now() - start_time;
    if (commit_index > 0 && offset >= workload.duration) break;
    if (is_open_loop && Clock::now() > start_time + workload.duration + workload.backlog_timeout) {
      report.dropped_commits =
          static_cast<uint64_t>(std::ceil(workload.duration / interval) - commit_index);
      break;
    }
    const Clock::time_point commit_time = start_time + duration_cast<Clock::duration>(offset);
    std::this_thread::sleep_until(commit_time);
    for (const Clock::time_point end_time : farm.run_commit(std::move(actions), host_count)) {
      report.build_times.record_latency(end_time - commit_time);
    }
    if (is_open_loop) {
      report.measured_time = std::max<Seconds>(offset + interval, Clock::now() - start_time);
    } else {
      report.measured_time += Clock::now() - commit_time;
    }
    actions = project.create_commit();
  }
  report.statistics = farm.take_statistics();
  return report;
}

}  // namespace

Result<BuildReport> run_builds(const Workload& workload, const std::function<void()>& on_start) {
  BuildFarm farm(TRY(create_jobs(workload)), workload.directories.size());
  std::random_device entropy;
  Project project(std::uniform_int_distribution<uint64_t>()(entropy), workload.build_action_count,
                  workload.zipf_exponent, TRY(SizeDistribution::parse(workload.sizes)));
  farm.run_commit(project.list_actions(), /*host_count=*/1);
  const BuildReport setup{.statistics = farm.take_statistics(), .build_times = {}};
  if (const auto failures = list_failures(setup); !failures.empty()) {
    return make_error(EIO, "the setup had {}", failures.front());
  }
  on_start();
  return measure_commits(workload, project, farm);
}

}  // namespace poolfs::bench
