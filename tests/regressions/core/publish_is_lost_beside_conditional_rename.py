#!/usr/bin/env python3
"""A successful publish_entry() and a successful conditional rename must have a sequential order.

One host publishes a name. Another replaces that name only by a rename whose condition is "the
target is still the file that I have read", as in a compare-and-swap. Each published file must
therefore either be read by the renaming host before that replaces it, or be under the name after
the publication has returned. The control renames onto another name.
"""

from harness.library_cluster import run_test

SOURCE = r"""
// A file holds the number of the latest publication, which each conditional rename copies.
int main(int, char** arguments) {
  const bool is_control = arguments[2] == std::string("True");
  auto publisher = join_pool(arguments[1]);
  auto updater = join_pool(arguments[1]);
  const InodeNumber tree =
      REQUIRE(publisher->make_directory(kRoot, kRootInode, "tree", 0755)).inode;
  REQUIRE(publisher->create_cache_tree(kRoot, tree));
  const auto view_bytes = [](uint64_t& number) {
    return std::as_writable_bytes(std::span(&number, 1));
  };
  uint64_t number = 0;
  const std::string updated_name = is_control ? "other" : "name";
  REQUIRE(publisher->publish_entry(kRoot, tree, "name", view_bytes(number)));
  REQUIRE(publisher->publish_entry(kRoot, tree, "other", view_bytes(number)));
  std::jthread thread([&](std::stop_token stop_token) {
    while (!stop_token.stop_requested()) {
      uint64_t copy = 0;
      const InodeNumber expected =
          REQUIRE(updater->read_file(kRoot, "tree/" + updated_name, view_bytes(copy)))
              .attributes.inode;
      REQUIRE(updater->publish_file(kRoot, tree, "temporary", 0644, view_bytes(copy)));
      const auto result =
          updater->rename(kRoot, tree, "temporary", tree, updated_name, RenameMode::kReplace,
                          [&](InodeNumber, InodeNumber target) { return target == expected; });
      if (!result && result.error().code != ESTALE) REQUIRE(result);
    }
  });
  int lost_count = 0;
  for (const double deadline = get_seconds() + 10; get_seconds() < deadline && lost_count < 20;) {
    ++number;
    REQUIRE(publisher->publish_entry(kRoot, tree, "name", view_bytes(number)));
    uint64_t actual = 0;
    REQUIRE(publisher->read_file(kRoot, "tree/name", view_bytes(actual)));
    if (actual != number && ++lost_count == 1)
      printf("publication %lu succeeded, and the next read gives %lu\n", number, actual);
  }
  thread = {};
  publisher.reset();
  updater.reset();
  printf("%d of %lu successful publications were lost\n", lost_count, number);
  return lost_count > 0;
}
"""


def find_violation(cluster, is_control):
    cluster.make_pool("--size", "512M")
    return cluster.run_program(cluster.build_program(SOURCE), cluster.start_server(), is_control)


run_test(find_violation)
