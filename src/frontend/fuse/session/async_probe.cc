#include "frontend/fuse/session/async_probe.h"

#include <fcntl.h>
#include <linux/aio_abi.h>
#include <sys/syscall.h>
#include <sys/uio.h>

#include <vector>

#include "common/os/file_descriptor.h"
#include "common/thread/interruptible_sleep.h"
#include "frontend/caller/caller_inspection.h"
#include "frontend/mount_api/node_id.h"

namespace poolfs::fuse {
namespace {

constexpr std::chrono::seconds kTimeout{10};
constexpr std::chrono::milliseconds kPollInterval{1};
// The FUSE version of Linux 6.14. That of 6.13 equals that of 6.12.
constexpr uint32_t kFirstAsynchronousMinorVersion = 42;
// No inode has the number 0, and the handler ignores the FORGET of a sealed node.
constexpr uint64_t kProbeNodeId = kSealedBit;

std::atomic<bool> is_asynchronous_by_default = true;

fuse_attr make_attributes(uint64_t node_id) {
  fuse_attr attributes{};
  attributes.ino = node_id;
  attributes.mode = (node_id == kProbeNodeId ? S_IFREG : S_IFDIR) | S_IRUSR | S_IXUSR;
  attributes.size = kMaxPayloadSize;
  attributes.nlink = 1;
  attributes.uid = geteuid();
  attributes.gid = getegid();
  return attributes;
}

// Returns false if the read could not be made.
bool read_two_parts(const std::filesystem::path& path) {
  const FileDescriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  aio_context_t context = 0;
  if (!file.is_valid() || syscall(SYS_io_setup, 1, &context) != 0) return false;
  // Each buffer takes one of a request's pages.
  char byte = 0;
  const std::vector<iovec> buffers(kMaxPayloadSize / getpagesize() + 1, {&byte, 1});
  iocb block{};
  block.aio_lio_opcode = IOCB_CMD_PREADV;
  block.aio_fildes = file.get();
  block.aio_buf = reinterpret_cast<uintptr_t>(buffers.data());
  block.aio_nbytes = buffers.size();
  iocb* blocks = &block;
  io_event event{};
  const bool has_finished =
      syscall(SYS_io_submit, context, 1, &blocks) == 1 &&
      TEMP_FAILURE_RETRY(syscall(SYS_io_getevents, context, 1, 1, &event, nullptr)) == 1;
  // Waits until the read has released the file, which would otherwise keep the mount busy.
  syscall(SYS_io_destroy, context);
  return has_finished && event.res == 0;
}

}  // namespace

bool has_asynchronous_requests(uint32_t open_flags) {
  return is_asynchronous_by_default || (open_flags & O_DIRECT) != 0;
}

void AsyncProbe::run_probe(const std::filesystem::path& mount_point,
                           uint32_t kernel_minor_version) {
  const auto read_file = [thread_id = thread_id_, path = mount_point / "probe"] {
    *thread_id = gettid();
    const bool has_read = read_two_parts(path);
    *thread_id = kNoThreadId;
    return has_read;
  };
  if (kernel_minor_version < kFirstAsynchronousMinorVersion &&
      run_inspection(kTimeout, read_file).value_or(false)) {
    is_asynchronous_by_default = read_count_ != 1;
  }
  has_finished_ = true;
}

Reply AsyncProbe::handle_request(Request& request) {
  const fuse_in_header& header = request.header;
  if (header.pid != *thread_id_ && header.nodeid != kProbeNodeId) [[likely]] {
    // Programs take a STATFS for the sign that the mount is ready, and may then unmount it.
    while (header.opcode == FUSE_STATFS && !has_finished_ &&
           sleep_unless_stopped(kPollInterval, request.prepare_wait())) {
    }
    return handler_.handle_request(request);
  }
  // The kernel caches none of these replies.
  switch (header.opcode) {
    case FUSE_LOOKUP: {
      fuse_entry_out entry{};
      entry.nodeid = kProbeNodeId;
      entry.attr = make_attributes(kProbeNodeId);
      return request.write_reply(entry);
    }
    case FUSE_GETATTR: {
      fuse_attr_out reply{};
      reply.attr = make_attributes(header.nodeid);
      return request.write_reply(reply);
    }
    case FUSE_OPEN: {
      fuse_open_out reply{};
      reply.open_flags = FOPEN_DIRECT_IO;
      return request.write_reply(reply);
    }
    case FUSE_READ:
      ++read_count_;
      return 0;
    case FUSE_FLUSH:
    case FUSE_RELEASE:
      return 0;
    default:
      return make_error(EOPNOTSUPP);
  }
}

}  // namespace poolfs::fuse
