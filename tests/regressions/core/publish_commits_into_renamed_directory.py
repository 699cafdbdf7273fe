#!/usr/bin/env python3
"""publish_entry() finds its path and publishes in one atomic step.

So while a directory is not at "tree/current", no publication to "tree/current/NAME" can add an
entry to it: two listings that both lie between the rename away and the rename back must be equal.
The control takes both listings while no publication is in progress.
"""

from harness.library_cluster import run_test

SOURCE = r"""
#include <mutex>
int main(int, char** arguments) {
  const bool is_control = arguments[2] == std::string("True");
  auto publisher = join_pool(arguments[1]);
  auto renamer = join_pool(arguments[1]);
  const InodeNumber tree = REQUIRE(renamer->make_directory(kRoot, kRootInode, "tree", 0755)).inode;
  REQUIRE(renamer->create_cache_tree(kRoot, tree));
  const InodeNumber directory =
      REQUIRE(renamer->make_directory(kRoot, tree, "current", 0755)).inode;
  std::mutex control_mutex;
  std::jthread thread([&](std::stop_token stop_token) {
    const Bytes content = make_bytes(1 << 20, 1);
    for (int index = 0; !stop_token.stop_requested(); ++index) {
      std::unique_lock lock(control_mutex);
      const auto result = publisher->publish_entry(
          kRoot, kRootInode, "tree/current/" + std::to_string(index), content);
      lock.unlock();
      if (!result && result.error().code != ENOENT && result.error().code != ENOSPC)
        REQUIRE(result);
      std::this_thread::sleep_for(100us);
    }
  });
  int round_count = 0, violation_count = 0;
  for (const double deadline = get_seconds() + 10; get_seconds() < deadline && violation_count < 20;
       ++round_count) {
    std::unique_lock lock(control_mutex, std::defer_lock);
    if (is_control) lock.lock();
    REQUIRE(renamer->rename(kRoot, tree, "current", tree, "old"));
    const size_t first_count = REQUIRE(renamer->list_directory(kRoot, directory)).entries.size();
    if (is_control) lock.unlock();
    std::this_thread::sleep_for(2ms);
    const Listing listing = REQUIRE(renamer->list_directory(kRoot, directory));
    violation_count += listing.entries.size() != first_count;
    for (const DirectoryEntry& entry : listing.entries)
      REQUIRE(renamer->unlink(kRoot, directory, entry.name));
    REQUIRE(renamer->rename(kRoot, tree, "old", tree, "current"));
    std::this_thread::sleep_for(1ms);
  }
  thread = {};
  publisher.reset();
  renamer.reset();
  printf(
      "in %d of %d rounds, a file published to tree/current appeared in tree/old after the rename "
      "and a listing\n",
      violation_count, round_count);
  return violation_count > 0;
}
"""


def find_violation(cluster, is_control):
    cluster.make_pool("--size", "512M")
    return cluster.run_program(cluster.build_program(SOURCE), cluster.pool_path, is_control)


run_test(find_violation)
