#!/usr/bin/env python3
"""A file that read_file() has opened must stay readable after another host has replaced it.

A remote host reads the first block of a mutable file with a name of 200 bytes, and the rest through
the opened handle. Another host keeps replacing the file and reclaiming its space. The control opens
the file with open_at().
"""

from harness.library_cluster import run_test

SOURCE = r"""
int main(int, char** arguments) {
  const bool is_control = arguments[3] == std::string("True");
  auto reader = join_pool(arguments[1]);
  auto writer = join_pool(arguments[2]);
  const std::string name(200, 'n');
  const Bytes content = make_bytes(3 * kBlockSize, 1);
  REQUIRE(writer->publish_file(kRoot, kRootInode, name, 0644, content));
  std::jthread thread([&](std::stop_token stop_token) {
    for (std::minstd_rand random; !stop_token.stop_requested();
         std::this_thread::sleep_for(random() % 300 * 1us)) {
      REQUIRE(writer->publish_file(kRoot, kRootInode, name, 0644, content));
      REQUIRE(writer->reclaim_space(ReclaimScope::kOrphans));
    }
  });
  int open_count = 0, failure_count = 0;
  Bytes buffer(kBlockSize);
  for (const double deadline = get_seconds() + 30; get_seconds() < deadline && failure_count < 10;
       ++open_count) {
    std::optional<File> file;
    if (is_control)
      file = REQUIRE(reader->open_at(kRoot, kRootInode, name, O_RDONLY));
    else
      REQUIRE(reader->read_file(kRoot, name, buffer, false, &file));
    std::this_thread::sleep_for(300us);
    const auto result = file->read(kRoot, kBlockSize, buffer);
    if (!result && ++failure_count == 1)
      printf("the read gives %s\n", describe_result(result).c_str());
  }
  thread = {};
  printf("%d of %d open files were freed while they were open\n", failure_count, open_count);
  return failure_count > 0;
}
"""


def find_violation(cluster, is_control):
    cluster.make_pool("--size", "64M")
    return cluster.run_program(
        cluster.build_program(SOURCE), cluster.start_server(), cluster.pool_path, is_control
    )


run_test(find_violation)
