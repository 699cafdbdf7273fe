// The handlers of functions.inc. Their parameters are those of the libc function.
#pragma once

#include <sys/stat.h>

#include "frontend/run/preload/interpose/intercepted_call.h"

namespace poolfs::preload {

// pass_through.cc
void guard_arguments(const char* kinds, const Arguments& arguments);
Outcome inspect_system_call(const Arguments& arguments);
Outcome inspect_prctl(int option);
Outcome inspect_dlopen(int flags);
Outcome inspect_dlsym(const void* handle, const char* name);

// path_calls.cc
Outcome serve_stat(int directory_fd, const char* path, struct stat* status, int flags);
Outcome serve_statx(int directory_fd, const char* path, int flags, unsigned mask,
                    struct statx* status);
Outcome serve_access(int directory_fd, const char* path, int mask, int flags);
Outcome serve_readlink(int directory_fd, const char* path, char* buffer, size_t size);
Outcome inspect_rename(int source_fd, const char* source);

// realpath.cc
Outcome serve_realpath(const char* path, char* output, size_t output_size = SIZE_MAX);

// open_calls.cc
Outcome serve_open(int directory_fd, const char* path, int flags);

// descriptor_calls.cc. Without `offset`, a read uses and advances that of the descriptor.
Outcome serve_read(int fd, void* buffer, size_t size, std::optional<off_t> offset,
                   size_t buffer_size = SIZE_MAX);
Outcome serve_lseek(int fd, off_t offset, int whence);
Outcome serve_fstat(int fd, struct stat* status);
Outcome serve_fadvise(int fd, off_t offset, off_t length, int advice);
Outcome serve_isatty(int fd);
Outcome serve_fcntl(int fd, int command);
Outcome serve_close(int fd);

// stdio_calls.cc
Outcome serve_fopen(const char* path, const char* mode);
Outcome serve_fdopen(int fd, const char* mode);
// Makes every FILE use the handlers above for a direct descriptor. Needs a Scope.
bool intercept_stdio();

// process_calls.cc
Outcome serve_vfork(Call& call);
Outcome serve_bare_fork(const Call& call);
Outcome serve_setrlimit(const Call& call, int resource, const void* new_limit);
// Makes the call while the library has neither descriptors nor connections.
Outcome call_detached(const Call& call);

// signal_calls.cc
Outcome serve_sigaction(Call& call);
Outcome serve_signal(const Call& call);
Outcome serve_sigprocmask(Call& call);

}  // namespace poolfs::preload
