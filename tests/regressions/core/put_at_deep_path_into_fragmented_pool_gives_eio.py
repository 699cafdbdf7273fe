#!/usr/bin/env python3
"""A 2 MiB publish_entry() into scattered free blocks succeeds or gives ENOSPC, at any valid depth.

The path has 251 names, of at most 256. The control's has 2.
"""

from harness.library_cluster import run_test

SOURCE = r"""
int main(int, char** arguments) {
  const int depth = arguments[2] == std::string("True") ? 1 : 250;
  auto host = join_pool(arguments[1]);
  InodeNumber directory = kRootInode;
  std::string path;
  for (int index = 0; index < depth; ++index) {
    directory = REQUIRE(host->make_directory(kRoot, directory, "d", 0755)).inode;
    if (index == 0) REQUIRE(host->create_cache_tree(kRoot, directory));
    path += "d/";
  }
  const Bytes block = make_bytes(4096, 1);
  int file_count = 0;
  while (host->publish_file(kRoot, kRootInode, std::to_string(file_count), 0644, block))
    ++file_count;
  for (int index = 0; index < file_count; index += 40)
    REQUIRE(host->unlink(kRoot, kRootInode, std::to_string(index)));
  REQUIRE(host->reclaim_space());
  const auto result = host->publish_entry(kRoot, kRootInode, path + "f", make_bytes(2 << 20, 2));
  printf("publish_entry at depth %d gives %s\n", depth, describe_result(result).c_str());
  exit_program(!result && result.error().code != ENOSPC);
}
"""


def find_violation(cluster, is_control):
    cluster.make_pool("--size", "256M", "--max-entries", "150000")
    return cluster.run_program(cluster.build_program(SOURCE), cluster.pool_path, is_control)


run_test(find_violation)
