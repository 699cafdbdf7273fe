#include "tools/bench/report/statistics.h"

namespace poolfs::bench {

void FailureLog::record_failure(std::string_view message) {
  if (count++ == 0) message.copy(first_message.data(), first_message.size() - 1);
}

void FailureLog::merge_from(const FailureLog& other) {
  if (count == 0) first_message = other.first_message;
  count += other.count;
}

void Statistics::merge_from(const Statistics& other) {
  for (size_t operation = 0; operation < kOperationCount; ++operation) {
    latencies[operation].merge_from(other.latencies[operation]);
  }
  written_bytes += other.written_bytes;
  verified_bytes += other.verified_bytes;
  cross_client_hits += other.cross_client_hits;
  cross_run_hits += other.cross_run_hits;
  evicted_hits += other.evicted_hits;
  dropped_operations += other.dropped_operations;
  no_space_errors += other.no_space_errors;
  errors.merge_from(other.errors);
  wrong_answers.merge_from(other.wrong_answers);
}

}  // namespace poolfs::bench
