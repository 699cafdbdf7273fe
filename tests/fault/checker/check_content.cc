// Checks of the bytes that reads returned.

#include <cerrno>

#include "checker/checks.h"

namespace poolfs::fault {
namespace {

bool has_same_bytes(const Event& first, const Event& second) {
  return first.size == second.size && first.checksum == second.checksum;
}

bool is_refused(const Event* event) { return event != nullptr && event->result == ENOSPC; }

Promise get_promise_of_writer(const WriteRecord& record, Promise otherwise) {
  const bool was_refused =
      is_refused(record.create) || is_refused(record.fill) || is_refused(record.commit);
  return was_refused ? Promise::kCleanRefusal : otherwise;
}

void check_read(CheckContext& context, const Event& read) {
  const auto found = context.writes.find(read.value);
  if (found == context.writes.end() || found->second.commit == nullptr) {
    context.report(Promise::kReadIntegrity, "a read returned bytes that nobody published", {&read});
    return;
  }
  const WriteRecord& record = found->second;
  const Event& commit = *record.commit;
  if (commit.object != read.object || is_publish(commit) == (read.kind == EventKind::kReadBlock)) {
    context.report(Promise::kReadIntegrity, "a read returned another file's bytes",
                   {&commit, &read});
  } else if (record.is_aborted()) {
    context.report(get_promise_of_writer(record, Promise::kNonBlocking),
                   "a read returned the bytes of a call that did not commit",
                   {&commit, record.discard, &read});
  } else if (!has_same_bytes(*record.get_content(), read)) {
    context.report(Promise::kReadIntegrity, "the size or checksum of a read differs from the write",
                   {record.get_content(), &read});
  }
}

// Returns what is wrong with the state in which the discard found the temporary file, or null.
const char* find_temporary_file_error(const WriteRecord& record) {
  const bool exists = record.discard->result == 0;
  if (has_unknown_outcome(*record.create)) return nullptr;
  if (record.create->result != 0) return exists ? "a create that failed left a file" : nullptr;
  const bool may_be_renamed = record.commit != nullptr && record.commit->kind != EventKind::kLink &&
                              (record.commit->result == 0 || has_unknown_outcome(*record.commit));
  if (!exists) return may_be_renamed ? nullptr : "a temporary file that nobody renamed is gone";
  if (may_be_renamed && record.commit->result == 0) return "a rename left its source name";
  if (record.fill == nullptr || has_unknown_outcome(*record.fill)) return nullptr;
  return has_same_bytes(*record.fill, *record.discard)
             ? nullptr
             : "a temporary file differs from its acknowledged writes";
}

}  // namespace

void check_reads(CheckContext& context) {
  for (const Event& event : context.history.events) {
    if (event.result != 0) continue;
    if (event.kind == EventKind::kFetch || event.kind == EventKind::kGet ||
        event.kind == EventKind::kReread || event.kind == EventKind::kReadBlock) {
      check_read(context, event);
    } else if (event.kind == EventKind::kWriteBlock && event.size != kBlockSize) {
      context.report(Promise::kCleanRefusal, "a write was applied in part", {&event});
    }
  }
}

void check_temporary_files(CheckContext& context) {
  for (const auto& [value, record] : context.writes) {
    if (record.create == nullptr || record.discard == nullptr) continue;
    if (record.discard->result != 0 && record.discard->result != ENOENT) continue;
    if (const char* error = find_temporary_file_error(record)) {
      context.report(get_promise_of_writer(record, Promise::kDurability), error,
                     {record.create, record.fill, record.commit, record.discard});
    }
  }
}

}  // namespace poolfs::fault
