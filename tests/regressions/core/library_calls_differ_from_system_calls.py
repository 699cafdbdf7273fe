#!/usr/bin/env python3
"""Library calls must fail where their system calls do, and obey their conditions.

With --control each call has arguments that are valid, and must succeed.
"""
from harness.library_cluster import run_test

SOURCE = r"""
int main(int, char** arguments) {
  const bool is_control = arguments[2] == std::string_view("True");
  const auto host = join_pool(arguments[1]);
  const Caller other_user{.uid = 2000, .gid = 2000};
  std::string bugs;
  const auto check_result = [&](const char* description, const auto& result) {
    if (result.has_value() == is_control) return;
    bugs += std::string(description) + " gives " + describe_result(result) + "; ";
  };
  const InodeNumber cache = REQUIRE(host->make_directory(kRoot, kRootInode, "cache", 0755)).inode;
  REQUIRE(host->create_cache_tree(kRoot, cache));
  File secret = REQUIRE(host->open_at(kRoot, cache, "secret", O_CREAT | O_RDWR, 0600));
  const InodeNumber inode = secret.get_initial_attributes().inode;
  {
    const Caller& caller = is_control ? kRoot : other_user;
    File file = REQUIRE(host->open(caller, inode, is_control ? O_RDWR : O_PATH));
    check_result("an exclusive flock through O_PATH, by a user without any permission,",
                 file.set_lock(caller, {.type = LockType::kExclusive, .is_flock = true}, false));
  }
  {
    File file = REQUIRE(host->open(kRoot, inode, is_control ? O_RDWR : O_RDONLY));
    check_result("a write lock through O_RDONLY",
                 file.set_lock(kRoot, {.type = LockType::kExclusive}, false));
  }
  check_result("an empty append with a wrong required_size",
               secret.append(kRoot, {}, is_control ? 0 : 99));
  check_result("O_PATH | O_DIRECTORY for a file",
               host->open(kRoot, is_control ? cache : inode, O_PATH | O_DIRECTORY));
  check_result("O_CREAT | O_DIRECTORY",
               host->open_at(kRoot, cache, "new", O_CREAT | (is_control ? 0 : O_DIRECTORY), 0644));
  REQUIRE(host->publish_entry(kRoot, cache, "entry", make_bytes(1, 1)));
  check_result("unlink_entry(\"FILE/\")",
               host->unlink_entry(kRoot, cache, is_control ? "entry" : "entry/"));
  if (bugs.empty()) exit_program(0);
  printf("%s\n", bugs.c_str());
  exit_program(1);
}
"""


def test_calls(cluster, is_control):
    program = cluster.build_program(SOURCE)
    cluster.make_pool("--size", "64M")
    return cluster.run_program(program, cluster.pool_path, is_control)


run_test(test_calls)
