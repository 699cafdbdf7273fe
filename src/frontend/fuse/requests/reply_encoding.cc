#include "frontend/fuse/requests/reply_encoding.h"

#include <sys/stat.h>

#include <algorithm>

#include "common/os/extended_status.h"
#include "frontend/file_status.h"

namespace poolfs::fuse {
namespace {

void encode_time(const timespec& time, uint64_t& seconds, uint32_t& nanoseconds) {
  seconds = time.tv_sec;
  nanoseconds = time.tv_nsec;
}

Timestamp decode_time(uint64_t seconds, uint32_t nanoseconds, bool is_now) {
  return is_now ? kTimeNow : make_timestamp(static_cast<int64_t>(seconds), nanoseconds);
}

}  // namespace

fuse_attr_out encode_attributes(const Attributes& attributes) {
  fuse_attr_out reply{};
  reply.attr_valid = attributes.is_sealed ? kUnlimitedTimeout : 0;
  const struct stat status = make_file_status(attributes);
  fuse_attr& encoded = reply.attr;
  encoded.ino = status.st_ino;
  encoded.size = status.st_size;
  encoded.blocks = status.st_blocks;
  encoded.mode = status.st_mode;
  encoded.nlink = status.st_nlink;
  encoded.uid = status.st_uid;
  encoded.gid = status.st_gid;
  encoded.rdev = status.st_rdev;
  encoded.blksize = status.st_blksize;
  encode_time(status.st_atim, encoded.atime, encoded.atimensec);
  encode_time(status.st_mtim, encoded.mtime, encoded.mtimensec);
  encode_time(status.st_ctim, encoded.ctime, encoded.ctimensec);
  return reply;
}

size_t write_attributes(Request& request, const Attributes& attributes) {
  const fuse_attr_out reply = encode_attributes(attributes);
  if (request.header.opcode != kStatxOpcode) return request.write_reply(reply);
  return request.write_reply(StatxReplyHeader{reply.attr_valid, reply.attr_valid_nsec},
                             make_extended_status(make_file_status(attributes),
                                                  make_timespec(attributes.origin.birth_time)));
}

fuse_entry_out encode_entry(uint64_t node_id, const Attributes& attributes,
                            std::chrono::nanoseconds name_timeout) {
  const fuse_attr_out encoded = encode_attributes(attributes);
  fuse_entry_out reply{};
  reply.nodeid = node_id;
  encode_time(make_timespec(name_timeout.count()), reply.entry_valid, reply.entry_valid_nsec);
  reply.attr_valid = encoded.attr_valid;
  reply.attr = encoded.attr;
  // The kernel takes 0 for a deleted inode, but the name has just led to this one.
  reply.attr.nlink = std::max(reply.attr.nlink, 1U);
  return reply;
}

bool supports_alias(const Attributes& attributes) {
  return S_ISREG(attributes.mode) || S_ISDIR(attributes.mode) || S_ISLNK(attributes.mode);
}

fuse_statfs_out encode_space_usage(const SpaceUsage& usage) {
  const auto count_free = [](const Usage& units) {
    return units.capacity - std::min(units.used, units.capacity);
  };
  fuse_statfs_out reply{};
  reply.st.bsize = reply.st.frsize = kBlockSize;
  reply.st.namelen = kMaxNameLength;
  reply.st.blocks = usage.data_blocks.capacity;
  reply.st.bfree = reply.st.bavail = count_free(usage.data_blocks);
  // A file with one name takes two records, two table slots and one word line.
  reply.st.files = std::min(
      {usage.records.capacity / 2, usage.table_slots.capacity / 2, usage.word_lines.capacity});
  // The used share is that of the scarcest resource. A directory needs a listing page for its first
  // name, and otherwise one for every 15.
  reply.st.ffree = reply.st.files;
  for (const Usage& units :
       {usage.records, usage.table_slots, usage.word_lines, usage.listing_pages}) {
    const double free_share = static_cast<double>(count_free(units)) /
                              static_cast<double>(std::max<uint64_t>(units.capacity, 1));
    reply.st.ffree = std::min<uint64_t>(
        reply.st.ffree, static_cast<uint64_t>(free_share * static_cast<double>(reply.st.files)));
  }
  return reply;
}

AttributeUpdate decode_attribute_update(const fuse_setattr_in& arguments) {
  const auto has = [&](uint32_t field) { return (arguments.valid & field) != 0; };
  AttributeUpdate update;
  if (has(FATTR_MODE)) update.mode = arguments.mode & ALLPERMS;
  if (has(FATTR_UID)) update.uid = arguments.uid;
  if (has(FATTR_GID)) update.gid = arguments.gid;
  if (has(FATTR_SIZE)) update.size = arguments.size;
  if (has(FATTR_ATIME)) {
    update.access_time = decode_time(arguments.atime, arguments.atimensec, has(FATTR_ATIME_NOW));
  }
  // A truncation sets the modification time by itself, without the permission check of utimens.
  if (has(FATTR_MTIME) && !(has(FATTR_SIZE) && has(FATTR_MTIME_NOW))) {
    update.modify_time = decode_time(arguments.mtime, arguments.mtimensec, has(FATTR_MTIME_NOW));
  }
  return update;
}

uint32_t choose_open_flags(bool is_sealed) {
  if (is_sealed) return FOPEN_KEEP_CACHE;
  return FOPEN_DIRECT_IO | FOPEN_PARALLEL_DIRECT_WRITES;
}

}  // namespace poolfs::fuse
