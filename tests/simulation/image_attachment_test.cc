// Attached images at every crash point. The model knows no images, so their directory is used
// outside the history, and removed before the final checks of the pool.
#include <fcntl.h>
#include <gtest/gtest.h>

#include "fs/images/image_holders.h"
#include "simulation/cluster/final_check.h"
#include "simulation/scenario.h"
#include "simulation/test_scale.h"
#include "support/image_source.h"

namespace poolfs::simulation {
namespace {

constexpr size_t kContentSize = 2 * kBlockSize;

enum class PoolKind { kMapped, kRemote, kPartitioned };

int get_errno(const auto& result) { return result ? 0 : result.error().code; }

// The survivor runs while the victim is stopped at one access of its action.
class ImageScenario {
 public:
  ImageScenario(PoolKind kind, bool crashes, uint64_t access_index)
      : cluster({.simulator = {.seed = access_index,
                               .is_remote = kind != PoolKind::kMapped,
                               .is_clock_frozen = true},
                 .format = {.max_hosts = 3,
                            .lease = kLeaseTicks * kTickInterval,
                            .partition_count = kind == PoolKind::kPartitioned ? 3U : 1U,
                            .workers_per_host = 1,
                            .hazard_slots_per_host = 32,
                            // The default depends on the pool size, which the simulator's partition
                            // map precedes.
                            .removal_log_capacity = kind == PoolKind::kPartitioned ? 2U : 0U,
                            .bucket_count = 16,
                            .record_count = 512,
                            .word_line_count = 256,
                            .listing_page_count = 256,
                            .data_block_count = 128}}),
        crashes_(crashes),
        access_index_(access_index) {
    for (Host* host : {&survivor, &victim}) cluster.report_error(cluster.join_host(*host));
    run_as_survivor([&]() -> Result<void> {
      const Operation creation = make_operation(OperationKind::kMakeDirectory, kRootInode, "n6");
      parent_ = Client(cluster, survivor).execute(creation).outcome.attributes.inode;
      directory_ = TRY(survivor.file_system->make_directory({}, parent_, "images", 0755)).inode;
      return survivor.file_system->pin_directory({}, directory_);
    });
  }

  // The image has one file, all of whose bytes are `letter`.
  Result<InodeNumber> add_named_image(const Host& host, char letter) const {
    return add_image(*host.file_system, {}, directory_, "image",
                     test::make_image_source({{"file", std::string(kContentSize, letter)}}));
  }
  Result<void> remove_named_image(const Host& host) const {
    return remove_image(*host.file_system, {}, directory_, "image");
  }
  Result<void> unpin_image_directory(const Host& host) const {
    return host.file_system->unpin_directory({}, directory_);
  }
  // Returns 0 if the image is absent.
  Result<char> read_named_image(const Host& host) const {
    const Result<Attributes> root = host.file_system->lookup({}, directory_, "image");
    if (get_errno(root) == ENOENT) return 0;
    return read_image(host, TRY(root).inode);
  }
  static Result<char> read_image(const Host& host, InodeNumber root) {
    File file = TRY(host.file_system->open_at({}, root, "file", O_RDONLY));
    std::string content(kContentSize, '\0');
    TRY(file.read({}, 0, as_writable_bytes(std::span(content))));
    if (content != std::string(kContentSize, content.front()))
      return make_error(EIO, "the file has bytes of another one");
    return content.front();
  }

  InodeNumber add_initial_image() {
    InodeNumber root{};
    run_as_survivor([&] {
      return add_named_image(survivor, 'a').map([&](InodeNumber inode) { root = inode; });
    });
    return root;
  }

  void run_as_survivor(const std::function<Result<void>()>& step) {
    survivor.process.spawn_fiber([&] { cluster.report_error(step()); });
    cluster.run_fibers();
  }

  void run_race(const std::function<void()>& action,
                const std::function<Result<void>()>& interfere) {
    victim.process.call_before_access(access_index_, [this] {
      is_stopped = true;
      crashes_ ? cluster.crash_host(victim, CrashKind::kKill) : victim.process.pause();
    });
    victim.process.spawn_fiber([&] {
      action();
      victim.process.call_before_access(0, nullptr);
    });
    cluster.run_fibers();
    run_as_survivor(interfere);
    victim.process.resume();
    cluster.run_fibers();
  }

  // The result of a crashed action has no meaning.
  bool has_crashed() const { return crashes_ && is_stopped; }

  // The final checks find each block and record that has leaked.
  Result<Statistics> finish_scenario() {
    cluster.leave_host(victim);
    cluster.fence_records(nullptr, survivor.process);
    run_as_survivor([&]() -> Result<void> {
      if (TRY(read_named_image(survivor)) != 0) TRY(remove_named_image(survivor));
      TRY(survivor.file_system->unpin_directory({}, kRootInode));
      return survivor.file_system->remove_directory({}, parent_, "images");
    });
    cluster.leave_host(survivor);
    return finish_simulation(cluster);
  }

  Cluster cluster;
  Host& survivor = cluster.add_host();
  Host& victim = cluster.add_host();
  bool is_stopped = false;

 private:
  const bool crashes_;
  const uint64_t access_index_;
  InodeNumber parent_{};
  InodeNumber directory_{};
};

class ImageCrashPointTest : public testing::TestWithParam<PoolKind> {
 protected:
  static void explore_accesses(bool crashes, const std::function<void(ImageScenario&)>& run_race) {
    // Each transaction of a partitioned pool takes several times as many accesses.
    const uint64_t period = kSamplingPeriod * (GetParam() == PoolKind::kPartitioned ? 5 : 1);
    uint64_t access_index = 0;
    for (bool is_stopped = true; is_stopped && !HasFailure(); access_index += period) {
      SCOPED_TRACE(fmt::format("{} before access {}", crashes ? "crash" : "pause", access_index));
      ImageScenario scenario(GetParam(), crashes, access_index);
      run_race(scenario);
      is_stopped = scenario.is_stopped;
      const Result<Statistics> result = scenario.finish_scenario();
      ASSERT_TRUE(result) << describe_error(result.error());
    }
    EXPECT_GT(access_index, period);
  }
};

TEST_P(ImageCrashPointTest, OneOfTwoAdditionsSucceedsAndIsWhole) {
  for (const bool crashes : {false, true}) {
    explore_accesses(crashes, [](ImageScenario& scenario) {
      int victim_errno = 0;
      int survivor_errno = 0;
      scenario.run_race(
          [&] { victim_errno = get_errno(scenario.add_named_image(scenario.victim, 'a')); },
          [&]() -> Result<void> {
            TRY(scenario.read_named_image(scenario.survivor));
            survivor_errno = get_errno(scenario.add_named_image(scenario.survivor, 'b'));
            return {};
          });
      EXPECT_TRUE(survivor_errno == 0 || survivor_errno == EEXIST) << survivor_errno;
      EXPECT_TRUE(scenario.has_crashed() || victim_errno == (survivor_errno == 0 ? EEXIST : 0));
      scenario.run_as_survivor([&] {
        return scenario.read_named_image(scenario.survivor).map([&](char letter) {
          EXPECT_EQ(letter, survivor_errno == 0 ? 'b' : 'a');
        });
      });
    });
  }
}

TEST_P(ImageCrashPointTest, StoppedRemovalSparesAnImageThatIsHeldMeanwhile) {
  for (const bool crashes : {false, true}) {
    explore_accesses(crashes, [](ImageScenario& scenario) {
      const InodeNumber root = scenario.add_initial_image();
      int removal_errno = 0;
      std::optional<Result<File>> hold;
      scenario.run_race(
          [&] { removal_errno = get_errno(scenario.remove_named_image(scenario.victim)); },
          [&] {
            hold = hold_image(*scenario.survivor.file_system, {}, root);
            return Result<void>();
          });
      const int hold_errno = hold ? get_errno(*hold) : EIO;
      EXPECT_TRUE(hold_errno == 0 || hold_errno == ESTALE) << hold_errno;
      EXPECT_TRUE(scenario.has_crashed() || removal_errno == (hold_errno == 0 ? EBUSY : 0));
      scenario.run_as_survivor([&] {
        return scenario.read_named_image(scenario.survivor).map([&](char letter) {
          EXPECT_EQ(letter, hold_errno == 0 ? 'a' : 0);
          hold.reset();
        });
      });
    });
  }
}

// The survivor also expires the victim, whose hazard slot must still count.
TEST_P(ImageCrashPointTest, PausedHoldAndRemovalExcludeEachOther) {
  explore_accesses(/*crashes=*/false, [](ImageScenario& scenario) {
    const InodeNumber root = scenario.add_initial_image();
    std::optional<Result<File>> hold;
    int removal_errno = 0;
    scenario.run_race([&] { hold = hold_image(*scenario.victim.file_system, {}, root); },
                      [&] {
                        scenario.cluster.get_simulator().set_clock_frozen(false);
                        scenario.cluster.expire_other_hosts(scenario.survivor);
                        EXPECT_TRUE(scenario.victim.is_expired);
                        removal_errno = get_errno(scenario.remove_named_image(scenario.survivor));
                        return Result<void>();
                      });
    EXPECT_TRUE(removal_errno == 0 || removal_errno == EBUSY) << removal_errno;
    EXPECT_EQ(hold ? get_errno(*hold) : EIO, removal_errno == 0 ? ESTALE : 0);
    scenario.victim.process.spawn_fiber([&] { hold.reset(); });
    scenario.cluster.run_fibers();
  });
}

// The victim has no hazard slot, as after its recovery. A holder of a removed image would also fail
// the final checks.
TEST_P(ImageCrashPointTest, NameOutlivesEachHolderThatRacesWithTheRemoval) {
  for (const bool is_removal_paused : {false, true}) {
    explore_accesses(/*crashes=*/false, [&](ImageScenario& scenario) {
      const uint32_t index = get_image_index(scenario.add_initial_image());
      Host& holder = is_removal_paused ? scenario.survivor : scenario.victim;
      Host& remover = is_removal_paused ? scenario.victim : scenario.survivor;
      int holder_errno = 0;
      const std::function add_holder = [&] {
        holder_errno = get_errno(add_image_holder(*holder.file_system, {}, index, {}));
      };
      const std::function remove = [&] {
        EXPECT_EQ(get_errno(scenario.remove_named_image(remover)), 0);
      };
      scenario.run_race(is_removal_paused ? remove : add_holder, [&] {
        is_removal_paused ? add_holder() : remove();
        return Result<void>();
      });
      EXPECT_TRUE(holder_errno == 0 || holder_errno == ESTALE) << holder_errno;
      remover.process.spawn_fiber([&] {
        EXPECT_EQ(get_errno(scenario.read_named_image(remover)), holder_errno == 0 ? ESTALE : 0);
      });
      scenario.cluster.run_fibers();
      holder.process.spawn_fiber([&] {
        scenario.cluster.report_error(release_image_holder(*holder.file_system, {}, index, {}));
      });
      scenario.cluster.run_fibers();
    });
  }
}

TEST_P(ImageCrashPointTest, PausedReadReturnsNoBytesOfAReplacement) {
  explore_accesses(/*crashes=*/false, [](ImageScenario& scenario) {
    const InodeNumber root = scenario.add_initial_image();
    Result<char> letter;
    scenario.run_race([&] { letter = ImageScenario::read_image(scenario.victim, root); },
                      [&]() -> Result<void> {
                        TRY(scenario.remove_named_image(scenario.survivor));
                        TRY(scenario.survivor.file_system->reclaim_space());
                        TRY(scenario.add_named_image(scenario.survivor, 'b'));
                        return {};
                      });
    EXPECT_TRUE(letter ? *letter == 'a' : letter.error().code == ESTALE) << get_errno(letter);
  });
}

// An unpin needs to be the only host, so the survivor joins while it is paused.
TEST_P(ImageCrashPointTest, PausedUnpinAndAdditionExcludeEachOther) {
  explore_accesses(/*crashes=*/false, [](ImageScenario& scenario) {
    scenario.cluster.leave_host(scenario.survivor);
    int unpin_errno = 0;
    int addition_errno = 0;
    scenario.run_race(
        [&] { unpin_errno = get_errno(scenario.unpin_image_directory(scenario.victim)); },
        [&]() -> Result<void> {
          TRY(scenario.cluster.join_host(scenario.survivor));
          addition_errno = get_errno(scenario.add_named_image(scenario.survivor, 'a'));
          return {};
        });
    EXPECT_EQ(addition_errno, unpin_errno == 0 ? EINVAL : 0);
  });
}

constexpr std::array kPoolKindNames = {"Mapped", "Remote", "Partitioned"};

INSTANTIATE_TEST_SUITE_P(Simulation, ImageCrashPointTest,
                         testing::Values(PoolKind::kMapped, PoolKind::kRemote,
                                         PoolKind::kPartitioned),
                         [](const auto& info) {
                           return kPoolKindNames.at(static_cast<size_t>(info.param));
                         });

}  // namespace
}  // namespace poolfs::simulation
