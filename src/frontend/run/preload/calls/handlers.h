// The handlers of functions.inc. Their parameters are those of the libc function.
#pragma once

#include <sys/stat.h>

#include "frontend/run/preload/interpose/intercepted_call.h"

namespace poolfs::preload {

// pass_through.cc
void prepare_pass_through(const char* kinds, const Arguments& arguments);
Outcome inspect_system_call(const Arguments& arguments);
Outcome inspect_prctl(int option);
Outcome inspect_dlopen(int flags);
Outcome inspect_dlsym(const void* handle, const char* name);

// path_calls.cc
Outcome emulate_stat(int directory_fd, const char* path, struct stat* status, int flags);
Outcome emulate_statx(int directory_fd, const char* path, int flags, unsigned mask);
Outcome emulate_access(int directory_fd, const char* path, int mask, int flags);
Outcome emulate_readlink(int directory_fd, const char* path, char* buffer, size_t size);
Outcome emulate_open(int directory_fd, const char* path, int flags);
Outcome emulate_fopen(const char* path, const char* mode);

// realpath.cc
Outcome emulate_realpath(const char* path, char* output, size_t output_size = SIZE_MAX);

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
