#include <unistd.h>

#include <cstdio>
#include <thread>

// Waits for another thread's calls while dlopen() holds the dynamic linker's lock.
[[gnu::constructor]] static void count_hits_in_thread() {
  int hit_count = 0;
  std::thread([&hit_count] {
    for (int index = 0; index < 600; ++index) hit_count += access("sample", F_OK) == 0 ? 1 : 0;
  }).join();
  printf("%d hits\n", hit_count);
}
