// The calls that the library serves, with valid and invalid arguments.
#include <sys/mman.h>
#include <sys/time.h>
#include <sys/uio.h>
#include <utime.h>

#include <climits>
#include <cstring>
#include <cwchar>
#include <fstream>

#include "preload/scenarios/scenario.h"

namespace poolfs::scenario {
namespace {

void print_times(const char* path) {
  struct stat status {};
  PRINT(stat(path, &status));
  PRINT(status.st_atim.tv_sec);
  PRINT(status.st_mtim.tv_sec);
  PRINT(status.st_mtim.tv_nsec);
}

SCENARIO(paths) {
  close(create_sample());
  PRINT(mkdir(get_path("directory"), 07777));
  PRINT(symlink("sample", get_path("link")));
  PRINT(symlink("/dev/null", get_path("absolute")));
  PRINT(symlink("loop", get_path("loop")));
  for (const std::string& name : std::initializer_list<std::string>{
           "sample", "sample/", "sample/x", "missing", "missing/x", "directory", "directory/",
           "/sample", "directory/../sample", "sample/../missing", "link", "link/", "absolute",
           "loop", "directory/.", "directory/missing", std::string(256, 'x')}) {
    puts(name.c_str());
    const char* path = get_path(name);
    struct stat status {};
    if (PRINT(lstat(path, &status)) == 0) print_status(status);
    if (PRINT(stat(path, &status)) == 0) print_status(status);
    if (struct statx extended{};
        PRINT(statx(AT_FDCWD, path, 0, STATX_BASIC_STATS | STATX_BTIME, &extended)) == 0) {
      PRINT(extended.stx_ino == status.st_ino && extended.stx_mode == status.st_mode);
      PRINT(extended.stx_mnt_id);
      PRINT(extended.stx_attributes_mask);
      PRINT((extended.stx_mask & STATX_BTIME) != 0 && extended.stx_btime.tv_sec > 0);
    }
    PRINT(access(path, X_OK));
    char resolved[PATH_MAX] = {};
    PRINT(realpath(path, resolved) != nullptr ? 0 : -1);
    puts(resolved);
    char target[4];
    PRINT(readlink(path, target, sizeof target));
    for (const int flags : {O_RDONLY, O_WRONLY, O_NOFOLLOW, O_DIRECTORY})
      close(PRINT(open(path, flags)));
  }
  PRINT(mkdir(get_path("sample"), 0777));
  PRINT(renameat2(AT_FDCWD, get_path("sample"), AT_FDCWD, get_path("link"), RENAME_NOREPLACE));
  PRINT(rename(get_path("sample"), get_path("directory")));
  PRINT(rename(get_path("sample"), "/proc/sample"));
  PRINT(rename(get_path("sample"), get_path("renamed")));
  PRINT(unlink(get_path("sample")));
  PRINT(unlink(get_path("directory")));
  PRINT(remove(get_path("directory")));
  PRINT(remove(get_path("renamed")));
}

void change_times(int fd, const char* path) {
  for (const long nanoseconds : {5L, UTIME_OMIT, -1L, 1'000'000'000L}) {
    const timespec times[] = {{100, 0}, {200, nanoseconds}};
    PRINT(utimensat(AT_FDCWD, path, times, 0));
    print_times(path);
    PRINT(futimens(fd, times));
  }
  const timeval microsecond_times[] = {{1, 2}, {3, 4}};
  PRINT(utimes(path, microsecond_times));
  print_times(path);
  const utimbuf second_times{7, 8};
  PRINT(utime(path, &second_times));
  print_times(path);
}

SCENARIO(times) {
  change_times(create_sample(), get_path("sample"));
  PRINT(mkdir(get_path("directory"), 0777));
  change_times(open(get_path("directory"), O_RDONLY), get_path("directory"));
}

SCENARIO(relative_paths) {
  close(create_sample());
  PRINT(mkdir(get_path("other"), 0777));
  const int directory_fd = PRINT(open(get_path("."), O_PATH));
  const int fd = PRINT(openat(directory_fd, "sample", O_RDONLY));
  PRINT(openat(directory_fd, "missing", O_RDONLY));
  close(directory_fd);
  PRINT(open(get_path("other"), O_RDONLY) == directory_fd);
  PRINT(faccessat(directory_fd, "sample", F_OK, 0));
  PRINT(faccessat(directory_fd, "../sample", F_OK, 0));
  PRINT(chdir(get_path(".")));
  const int second_fd = PRINT(open("sample", O_RDONLY));
  PRINT(open("missing", O_RDONLY));
  PRINT(chdir("other"));
  PRINT(access("sample", F_OK));
  PRINT(faccessat(fd, "sample", F_OK, 0));
  print_descriptor(dup(fd));
  print_descriptor(dup(second_fd));
}

SCENARIO(invalid_paths) {
  close(create_sample());
  auto* pages =
      static_cast<char*>(mmap(nullptr, 8192, PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
  mprotect(pages + 4096, 4096, PROT_NONE);
  const size_t length = strlen(get_path("sample"));
  const char* path = strcpy(pages + 4095 - length, get_path("sample"));
  PRINT(access(path, F_OK));
  pages[4095] = 'x';
  PRINT(access(path, F_OK));
  PRINT(open(pages + 4096, O_RDONLY));
  PRINT(access(get_path(std::string(4096, '/') + "sample"), F_OK));
  PRINT(access("", F_OK));
}

SCENARIO(invalid_buffers) {
  void* page = mmap(nullptr, 4096, PROT_READ, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  PRINT(read(create_sample(), page, 1));
  PRINT(fstat(create_sample(), static_cast<struct stat*>(page)));
  PRINT(stat(get_path("sample"), static_cast<struct stat*>(page)));
  PRINT(statx(AT_FDCWD, get_path("sample"), 0, STATX_SIZE, static_cast<struct statx*>(page)));
  PRINT(symlink("sample", get_path("link")));
  PRINT(readlink(get_path("link"), static_cast<char*>(page), 1));
}

SCENARIO(transfers) {
  const int fd = create_sample("sample", O_CLOEXEC | O_NONBLOCK);
  print_descriptor(fd);
  std::string data(3'000'001, 'x');
  for (size_t index = 0; index < data.size(); ++index) data[index] = static_cast<char>(index % 251);
  PRINT(pwrite(open(get_path("sample"), O_WRONLY), data.data(), data.size(), 20));
  std::string copy(data.size(), 'y');
  PRINT(pread(fd, copy.data(), copy.size(), 20));
  PRINT(copy == data);
  const iovec buffers[] = {{&copy[65], 2}, {&copy[70], 3}};
  const int vector_fd = create_sample("vector");
  PRINT(readv(vector_fd, buffers, 1));
  print_descriptor(vector_fd);
  PRINT(writev(create_sample("two_buffers"), buffers, 2));
  PRINT(lseek(fd, -1, SEEK_END));
  PRINT(read(fd, copy.data(), 5));
  PRINT(isatty(fd) - 1);
  errno = EDOM;
  PRINT(read(fd, copy.data(), 5) == 0 && errno == EDOM);
  PRINT(pread(create_sample("a"), copy.data(), 1, -1));
  PRINT(lseek(create_sample("b"), -3, SEEK_CUR));
  PRINT(pwrite(create_sample("c"), "x", 1, INT64_MAX - 1));
  PRINT(write(open(get_path("a"), O_RDONLY), "x", 1));
  PRINT(read(open(get_path("a"), O_WRONLY | O_TRUNC), copy.data(), 1));
  print_descriptor(open(get_path("a"), O_RDONLY));
  PRINT(fsync(fd));
  PRINT(close(fd));
  PRINT(close(fd));
}

SCENARIO(streams) {
  for (const char* mode : {"r", "rb", "re", "rt"})
    PRINT(fopen(get_path("missing"), mode) != nullptr ? 0 : -1);
  PRINT(std::ifstream(get_path("missing")).is_open());
  std::string pattern = get_path("XXXXXX.tmp");
  FILE* stream = fdopen(PRINT(mkstemps(pattern.data(), 4)), "wb");
  PRINT(fprintf(stream, "%9000s", "text"));
  PRINT(ftell(stream));
  PRINT(fgetc(stream));
  PRINT(fclose(stream));
  stream = fopen(pattern.c_str(), "re");
  PRINT(fseek(stream, -4, SEEK_END));
  PRINT(fputc('n', stream));
  PRINT(fflush(stream));
  print_descriptor(fileno(stream));
  PRINT(fclose(stream));
  stream = fopen(pattern.c_str(), "r");
  PRINT(fgetwc(stream));
  PRINT(fclose(stream));
  std::string word;
  std::ifstream(pattern) >> word;
  puts(word.c_str());
  PRINT(fopen(pattern.c_str(), "wx") != nullptr ? 0 : -1);
  PRINT(fdopen(open(pattern.c_str(), O_RDONLY), "w") != nullptr ? 0 : -1);
  PRINT(fgetc(freopen(nullptr, "r", fopen(pattern.c_str(), "r"))));
  run_in_child([] {
    fputs("flushed by exit", fopen(get_path("unclosed"), "w"));
    exit(0);
  });
  print_descriptor(open(get_path("unclosed"), O_RDONLY));
}

}  // namespace
}  // namespace poolfs::scenario
