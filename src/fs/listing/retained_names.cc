#include "fs/listing/retained_names.h"

#include <algorithm>

#include "format/retention_words.h"
#include "host/worker/removal_log.h"

namespace poolfs {
namespace {

using std::chrono::nanoseconds;

constexpr nanoseconds kMinRetentionTime = std::chrono::seconds(1);
// A listing stores its request and loads its snapshot version in one batch. A shard's version is
// assumed to advance by less than this in between. If it advances more, the listing may have to
// retry.
constexpr uint64_t kVersionMargin = 512;
// The removals of one rename. An eviction has more, which can cost the listing another attempt.
constexpr uint64_t kCatchUpRemovalCount = 2;
// A copy is made only if this many units remain for it and for the rest of the transaction.
constexpr uint32_t kRequiredRecordCount = 8;
constexpr uint32_t kRequiredPageCount = 2 * kMaxListingHeight;

Result<void> add_copy(Context& context, std::span<const std::byte> record,
                      const RetainedHeader& header) {
  const auto bytes = context.txn.build_record({get_bytes(header), record});
  Allocator& allocator = context.get_allocator();
  if (!TRY(allocator.try_require(Allocator::get_record_heap(bytes.size()), kRequiredRecordCount)) ||
      !TRY(allocator.try_require(Heap::kPage, kRequiredPageCount))) {
    return {};
  }
  const RecordReference copy = TRY(allocator.write_record(bytes, Priority::kNormal));
  const ListingPosition position = TRY(allocate_retention_slot(context));
  return context.txn.store(
      get_page_slot(context.layout.get_unit(Heap::kPage, position.page), position.slot),
      kHasRetainedName | copy.get_value());
}

// The worker's previous removal may have loaded the request word before the request, and committed
// after the listing's snapshot version, without a copy. So the first removal that sees a request
// also copies the newest entries of the worker's removal log.
Result<void> catch_up_with_request(Context& context, const Word& request_word) {
  Transaction& txn = context.txn;
  const WorkerIndex worker = get_stamp_worker(txn.get_stamp());
  const PoolOffset ring_word = context.layout.get_ring_word(worker);
  const RingState ring = TRY(decode_ring_state(context.layout, TRY(txn.load(ring_word))));
  RetentionBounds& bounds = get_worker_state(context.worker).retention_bounds;
  if (bounds.request_word != request_word) bounds = {request_word, ring.head};
  if (bounds.ring_head != ring.head) return {};

  const auto request = RetentionRequest::decode(request_word.value);
  for (uint64_t age = std::min(ring.count, kCatchUpRemovalCount); age > 0; --age) {
    const PoolOffset entry = context.layout.get_ring_entry(worker, ring.head - age);
    const auto record = TRY(txn.copy_record(ring_word, RecordReference(TRY(txn.load(entry)))));
    if (!request.has_directory(TRY(decode_name(record)).record.parent)) continue;
    TRY(add_copy(context, record, {{TRY(txn.load(entry + kWordSize))}, request.deadline}));
  }
  return {};
}

// True if the record of `name` was inserted after the snapshot version of every listing that has
// made a request, so that none needs it. This limits the copies per request to about the size of
// the directory, however fast it changes.
Result<bool> is_born_after_cuts(Context& context, const Name& name) {
  RetentionBounds& bounds = get_worker_state(context.worker).retention_bounds;
  if (!bounds.lane_versions.contains(name.directory)) {
    std::vector<uint64_t> versions;
    const Inode directory = TRY(load_unsettled_inode(context, name.directory));
    for (const LaneTableEntry& lane : TRY(load_lanes(context, directory))) {
      versions.push_back(
          TRY(context.txn.peek(get_lane_word(context.layout, lane.line, kLaneVersionWord))));
    }
    bounds.lane_versions.emplace(name.directory, std::move(versions));
  }
  const std::vector<uint64_t>& versions = bounds.lane_versions.at(name.directory);
  const LaneVersion birth = TRY(decode_name(name.entry.record)).record.birth;
  const uint64_t version = birth.get_lane() < versions.size() ? versions[birth.get_lane()] : 0;
  return birth.get_version() > version + kVersionMargin;
}

}  // namespace

Result<Word> peek_retention_request(Channel& channel) {
  const PoolOffset address = RetentionRequest::get_address(channel.get_layout());
  if (channel.is_remote())
    return channel.get_attachment().hints->words.find(address).value_or(Word{});
  Word word;
  if (channel.get_memory() != nullptr && channel.get_memory()->try_load(address, word)) return word;
  return load_word(channel, address);
}

Result<PoolOperation> make_retention_request(Context& context, InodeNumber directory,
                                             nanoseconds retention_time) {
  const PoolOffset address = RetentionRequest::get_address(context.layout);
  const Word word = TRY(load_word(context.worker.channel, address));
  auto request = RetentionRequest::decode(word.value);
  const Timestamp now = context.get_time();
  if (has_retention_expired(request.deadline, now)) request = {};
  request.deadline =
      std::max(request.deadline,
               now + std::clamp(retention_time, kMinRetentionTime, kMaxRetentionTime).count());
  request.directory_mask |= RetentionRequest::compute_mask(directory);
  const Stamp stamp = make_stamp(kNoWorker, context.volume.get_environment().generate_random());
  return PoolOperation::make_cas(address, word,
                                 make_word(request.encode(), stamp, WordState::kClean));
}

Result<void> retain_name(Context& context, const Name& name, LaneVersion death) {
  const Word request_word = TRY(peek_retention_request(context.worker.channel));
  const auto request = RetentionRequest::decode(request_word.value);
  if (request_word.value == 0 || has_retention_expired(request.deadline, context.get_time())) {
    return {};
  }
  const bool is_remote = context.volume.is_remote();
  if (!is_remote) TRY(catch_up_with_request(context, request_word));
  if (!request.has_directory(name.directory)) return {};
  // A remote host's request word is cached. A later request may exist, with a later snapshot
  // version, so it cannot skip recently inserted records.
  if (!is_remote && TRY(is_born_after_cuts(context, name))) return {};
  return add_copy(context, name.entry.record, {death, request.deadline});
}

}  // namespace poolfs
