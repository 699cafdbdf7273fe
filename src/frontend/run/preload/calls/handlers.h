// The handlers of functions.inc. Their parameters are those of the libc function.
#pragma once

#include <sys/stat.h>

#include "frontend/run/preload/interpose/intercepted_call.h"

namespace poolfs::preload {

// pass_through.cc
// Has a result only if the call fails because its file cannot be reopened.
Outcome prepare_pass_through(const char* kinds, const Arguments& arguments);
Outcome inspect_system_call(const Arguments& arguments);
Outcome inspect_prctl(int option);
Outcome inspect_dlopen(int flags);
Outcome inspect_dlsym(const void* handle, const char* name);

// path_calls.cc
Outcome emulate_stat(int directory_fd, const char* path, struct stat* status, int flags);
Outcome emulate_statx(int directory_fd, const char* path, int flags, unsigned mask,
                      struct statx* status);
Outcome emulate_access(int directory_fd, const char* path, int mask, int flags);
Outcome emulate_readlink(int directory_fd, const char* path, char* buffer, size_t size);
Outcome inspect_rename(int source_fd, const char* source);

// realpath.cc
Outcome emulate_realpath(const char* path, char* output, size_t output_size = SIZE_MAX);

// open_calls.cc
Outcome emulate_open(int directory_fd, const char* path, int flags);

// descriptor_calls.cc. Without `offset`, a read uses and advances that of the descriptor.
Outcome emulate_read(int fd, void* buffer, size_t size, std::optional<off_t> offset,
                     size_t buffer_size = SIZE_MAX);
Outcome emulate_lseek(int fd, off_t offset, int whence);
Outcome emulate_fstat(int fd, struct stat* status, timespec* birth_time = nullptr);
Outcome emulate_fadvise(int fd, off_t offset, off_t length, int advice);
Outcome emulate_isatty(int fd);
Outcome emulate_fcntl(int fd, int command);
Outcome emulate_close(int fd);

// stdio_calls.cc
Outcome emulate_fopen(const char* path, const char* mode);
Outcome emulate_fdopen(int fd, const char* mode);
// Makes every FILE use the handlers above for an emulated descriptor. Needs a Scope.
bool intercept_stdio();

// process_calls.cc
Outcome emulate_vfork(InterceptedCall& call);
Outcome emulate_bare_fork(const InterceptedCall& call);
Outcome emulate_setrlimit(const InterceptedCall& call, int resource, const void* new_limit);
// Makes the call while the library has neither descriptors nor connections.
Outcome call_detached(const InterceptedCall& call);

// signal_calls.cc
Outcome emulate_sigaction(InterceptedCall& call);
Outcome emulate_signal(const InterceptedCall& call);
Outcome emulate_sigprocmask(InterceptedCall& call);

}  // namespace poolfs::preload
