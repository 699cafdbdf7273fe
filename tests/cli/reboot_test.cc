// A mount namespace stands for one boot of one machine: it has its own boot ID, firmware UUID and
// disk.
#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

#include "support/test_cluster.h"

namespace poolfs::test {
namespace {

using testing::HasSubstr;

// Mounts the pool, and kills the daemon as a power loss would.
constexpr const char* kBootScript = R"sh(
  cd "$2"
  mkdir -p "disk-$3" mount_point
  echo "$5" > boot_id
  mount --bind "disk-$3" /var/lib
  mount --bind boot_id /proc/sys/kernel/random/boot_id
  mount -t tmpfs tmpfs /sys/class
  mkdir -p /sys/class/dmi/id
  echo "$4" > /sys/class/dmi/id/product_uuid
  "$1" mount "$6" mount_point --foreground &
  timeout 120 sh -c 'until mountpoint -q mount_point; do sleep 0.05; done' || status=$?
  rm "$(readlink /proc/$!/fd/* | grep /poolfs-host-)" || status=$?
  kill -KILL $!
  wait
  exit "${status:-0}")sh";

class RebootTest : public testing::Test {
 protected:
  RebootTest() { run_poolfs_checked({"mkfs", pool_path_, "--size", "128M"}); }

  const std::string& get_pool_path() const { return pool_path_; }

  void boot_and_lose_power(const std::string& disk, const std::string& firmware_uuid) {
    run_shell_checked(R"(exec unshare --mount bash -ec "$@")",
                      {kBootScript, "boot", get_poolfs_binary(), directory_.get_path(), disk,
                       firmware_uuid, std::to_string(++boot_count_), pool_path_});
  }

  size_t count_hosts() const {
    return nlohmann::json::parse(run_poolfs_checked({"status", pool_path_, "--json"}))
        .at("hosts")
        .size();
  }

 private:
  TemporaryDirectory directory_;
  std::string pool_path_ = directory_.get_path() / "pool";
  int boot_count_ = 0;
};

// A clone of a paused machine has the same disk and firmware UUID as a machine that has rebooted.
TEST_F(RebootTest, RecordOfAnEarlierBootNeedsPoweredOff) {
  boot_and_lose_power("original", "uuid-1");
  boot_and_lose_power("original", "uuid-1");
  EXPECT_EQ(count_hosts(), 2);

  EXPECT_THAT(run_poolfs_checked({"fence", get_pool_path(), "0"}), HasSubstr("is expired"));
  EXPECT_EQ(count_hosts(), 2);
  EXPECT_THAT(run_poolfs_checked({"status", get_pool_path()}),
              HasSubstr("`poolfs fence POOL 0 --powered-off`"));

  for (const char* index : {"0", "1"}) {
    EXPECT_THAT(run_poolfs_checked({"fence", get_pool_path(), index, "--powered-off"}),
                HasSubstr("its space is recovered"));
  }
  EXPECT_EQ(count_hosts(), 0);
  run_poolfs_checked({"fsck", get_pool_path()});
}

TEST_F(RebootTest, CloneOfTheDiskProvesNothing) {
  boot_and_lose_power("original", "uuid-1");
  boot_and_lose_power("original", "uuid-2");
  EXPECT_EQ(count_hosts(), 2);
}

TEST_F(RebootTest, EqualFirmwareUuidProvesNothing) {
  boot_and_lose_power("original", "uuid-1");
  boot_and_lose_power("other", "uuid-1");
  EXPECT_EQ(count_hosts(), 2);
}

TEST_F(RebootTest, MissingFirmwareUuidProvesNothing) {
  boot_and_lose_power("original", "");
  boot_and_lose_power("original", "");
  EXPECT_EQ(count_hosts(), 2);
}

}  // namespace
}  // namespace poolfs::test
