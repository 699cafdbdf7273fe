#include "simulation/cluster/random_simulation.h"

#include "simulation/cluster/concurrent_simulation.h"
#include "simulation/cluster/final_check.h"
#include "simulation/cluster/stepped_simulation.h"

namespace poolfs::simulation {

Result<Statistics> run_random_simulation(uint64_t seed,
                                         std::function<void(std::string_view)> write_trace) {
  Random random(~seed);
  ClusterOptions options{
      .simulator = {.seed = seed,
                    .is_remote = random.is_one_in(3) && seed < kFirstInlineSeed,
                    .has_inline_access = seed >= kFirstInlineSeed,
                    .disconnect_period = random.choose_value<uint64_t>({0, 30, 100, 400}),
                    .write_trace = std::move(write_trace)},
      .format = {.max_hosts = random.choose_value<uint32_t>({3, 4, 4, 5}),
                 .lease = kLeaseTicks * kTickInterval,
                 .workers_per_host = random.choose_value<uint32_t>({1, 2, 2, 3}),
                 .hazard_slots_per_host = 16,
                 .removal_log_capacity = random.choose_value<uint32_t>({2, 2, 3, 8}),
                 .fingerprint_bits = random.choose_value<uint32_t>({1, 1, 2, 8}),
                 .extent_fanout = random.choose_value<uint32_t>({4, 4, 6, 240}),
                 .bucket_count = random.choose_value<uint64_t>({2, 3, 4, 4, 8}),
                 .record_count = random.choose_value<uint64_t>({32, 64, 128, 256}),
                 .word_line_count = random.choose_value<uint64_t>({32, 64, 128, 128}),
                 .listing_page_count = random.choose_value<uint64_t>({32, 64}),
                 .data_block_count = random.choose_value<uint64_t>({32, 64, 128})},
      .has_base_content = random.is_one_in(2),
      .should_poison = random.is_one_in(2)};
  // Only in larger heaps does a worker reserve several units at once, so that an operation is a
  // single transaction.
  if (random.is_one_in(3)) {
    options.format.record_count = options.format.word_line_count = 1024;
    options.format.listing_page_count = 512;
    options.format.bucket_count *= 4;
  }
  if (seed >= kFirstPartitionedSeed && seed < kFirstInlineSeed) {
    options.simulator.is_remote = true;
    options.format.partition_count = random.choose_value({2, 2, 3, 4});
    options.format.places_inodes_at_random = random.is_one_in(2);
    options.format.image_stripe_size = kBlockSize;
  } else if (options.simulator.is_remote && seed % 3 == 0) {
    options.format.partition_count = random.choose_value({2, 3, 4});
    options.format.image_stripe_size = kBlockSize * random.choose_value({1, 1, 3});
  }
  Cluster cluster(std::move(options));
  const bool uses_paths = seed / kFirstPathSeed % 2 == 1;
  Workload workload(cluster, seed % 5 >= (uses_paths ? 1 : 4), uses_paths);

  Host& first_host = cluster.add_host();
  first_host.process.spawn_fiber([&] {
    cluster.report_error(cluster.join_host(first_host));
    if (!first_host.file_system) return;
    {
      Client client(cluster, first_host);
      workload.populate_pool(client, random.choose_value({0, 1, 2, 2, 3, 4, 4, 12, 20, 30}));
    }
    cluster.leave_host(first_host);
  });
  cluster.run_fibers();

  if (seed % 2 == 0) {
    run_concurrent_simulation(cluster, workload);
  } else {
    run_stepped_simulation(cluster, workload);
  }
  if (seed >= kFirstInlineSeed && cluster.get_simulator().get_inline_cas_count() == 0) {
    return make_error(EINVAL, "no commit has bypassed the batches");
  }
  return finish_simulation(cluster);
}

}  // namespace poolfs::simulation
