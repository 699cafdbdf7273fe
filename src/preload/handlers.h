// The handlers of functions.inc. Their parameters are those of the libc function.
#pragma once

#include <poll.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/time.h>
#include <utime.h>

#include "preload/call.h"

namespace poolfs::preload {

// guards.cc
void guard_arguments(const char* kinds, const Arguments& arguments);
Outcome inspect_system_call(const Arguments& arguments);
Outcome inspect_poll(const pollfd* requests, nfds_t count);
Outcome inspect_sendmsg(const msghdr* message);
Outcome inspect_ioctl(unsigned request);
Outcome inspect_prctl(int option);
Outcome inspect_dlopen(int flags);
Outcome inspect_dlsym(const void* handle, const char* name);

// path_calls.cc
Outcome serve_stat(int directory_fd, const char* path, struct stat* status, int flags);
Outcome serve_statx(int directory_fd, const char* path, int flags, unsigned mask,
                    struct statx* status);
Outcome serve_access(int directory_fd, const char* path, int mask, int flags);
Outcome serve_readlink(int directory_fd, const char* path, char* buffer, size_t size);
Outcome serve_utimensat(int directory_fd, const char* path, const timespec* times, int flags);
Outcome serve_utimes(const char* path, const timeval* times);
Outcome serve_utime(const char* path, const utimbuf* times);
Outcome serve_mkdir(int directory_fd, const char* path, mode_t mode);
Outcome serve_unlink(int directory_fd, const char* path, int flags);
Outcome serve_remove(const char* path);
Outcome serve_rename(int source_fd, const char* source, int target_fd, const char* target,
                     unsigned flags);
// False for the `times` that the kernel rejects or ignores.
bool are_times_servable(const timespec* times);

// realpath.cc
Outcome serve_realpath(const char* path, char* output, size_t output_size = SIZE_MAX);

// open_calls.cc
Outcome serve_open(int directory_fd, const char* path, int flags, mode_t mode);
Outcome serve_checked_open(int directory_fd, const char* path, int flags);
Outcome serve_mkostemps(char* pattern, int suffix_length, int flags);

// descriptor_calls.cc. Without `offset`, a transfer uses and advances that of the descriptor.
Outcome serve_read(int fd, void* buffer, size_t size, std::optional<off_t> offset,
                   size_t buffer_size = SIZE_MAX);
Outcome serve_write(int fd, const void* data, size_t size, std::optional<off_t> offset);
// These serve one buffer without flags, since a transfer must stay atomic.
Outcome serve_readv(int fd, const iovec* buffers, int count, std::optional<off_t> offset,
                    int flags = 0);
Outcome serve_writev(int fd, const iovec* buffers, int count, std::optional<off_t> offset,
                     int flags = 0);
Outcome serve_lseek(int fd, off_t offset, int whence);
Outcome serve_fstat(int fd, struct stat* status);
Outcome serve_futimens(int fd, const timespec* times);
Outcome serve_fchmod(int fd, mode_t mode);
Outcome serve_fsync(int fd);
Outcome serve_fadvise(int fd, off_t offset, off_t length, int advice);
Outcome serve_isatty(int fd);
Outcome serve_fcntl(int fd, int command);
Outcome serve_close(int fd);

// stdio_calls.cc
Outcome serve_fopen(const char* path, const char* mode);
Outcome serve_fdopen(int fd, const char* mode);
// Makes every FILE use the handlers above for a direct descriptor. Needs an ExclusiveScope.
bool intercept_stdio();

// process_calls.cc
Outcome serve_vfork(Call& call);
Outcome serve_bare_fork(const Call& call);
Outcome serve_pthread_create(Call& call);
Outcome serve_umask(const Call& call);
Outcome serve_setrlimit(const Call& call, int resource, const void* new_limit);
// Makes the call while the library has neither descriptors nor connections.
Outcome call_detached(const Call& call);

// signal_calls.cc
Outcome serve_sigaction(Call& call);
Outcome serve_signal(const Call& call);
Outcome serve_sigprocmask(Call& call);

}  // namespace poolfs::preload
