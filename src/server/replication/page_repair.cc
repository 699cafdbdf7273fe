// The steps of a Replica that verify and repair pages (rules 20 and 21 of
// docs/internals/replication.md).
#include "common/bits.h"
#include "pool/durable/page_loader.h"
#include "pool/mapped/batch_executor.h"
#include "server/replication/replica.h"

namespace poolfs {

PageIndexes Replica::find_suspect_pages(std::span<const PoolOperation> operations) const {
  using Kind = PoolOperation::Kind;
  PageIndexes pages;
  pages.reserve(operations.size());
  for (const PoolOperation& operation : operations) {
    const Region region = get_accessed_region(operation);
    const bool is_copy = operation.kind == Kind::kRead || operation.kind == Kind::kDependentRead;
    if (operation.kind == Kind::kWrite) {
      checksum_.append_boundary_pages(region, pages);
    } else if (!is_copy || !file_.is_verified_by_hosts(region)) {
      checksum_.append_pages(region, pages);
    }
  }
  checksum_.remove_intact_pages(pages);
  return pages;
}

PageIndexes Replica::find_suspect_pages(Region region) const {
  PageIndexes pages;
  checksum_.append_pages(region, pages);
  checksum_.remove_intact_pages(pages);
  return pages;
}

std::optional<BatchRefusal> Replica::verify_pages(const PageIndexes& pages) {
  const std::optional<uint64_t> page_index = checksum_.verify_pages(pages);
  if (!page_index) return std::nullopt;
  request_marked_pages();
  return BatchRefusal{checksum_.get_page(*page_index).offset,
                      is_mark_final(checksum_.get_marks().at(*page_index))};
}

std::optional<BatchRefusal> Replica::verify_region(Region region) {
  PageIndexes pages;
  checksum_.append_pages(region, pages);
  return verify_pages(pages);
}

// The end of a receiver sends its requests with the next acknowledgement.
void Replica::request_marked_pages() {
  if (!run_) return;
  for (LogSender* log : {run_->backup_log_.get(), run_->join_log_.get()}) {
    if (log != nullptr) log->append_page_requests();
  }
}

bool Replica::is_mark_final(uint64_t mark_id) const {
  if (receiver_) return mark_id < receiver_->get_first_unanswered_mark_id();
  if (!run_ || tickets_.is_claiming()) return false;
  return std::ranges::all_of(
      std::array{run_->backup_log_.get(), run_->join_log_.get()}, [mark_id](const LogSender* log) {
        return log == nullptr || mark_id < log->get_first_unanswered_mark_id();
      });
}

Result<void> Replica::handle_page_reply(LogSender& log, const Frame& frame) {
  const std::optional<uint64_t> repaired_page = TRY(log.handle_page_reply(frame));
  // The backup may have requested the page in vain.
  if (repaired_page && run_->backup_log_ && run_->backup_log_.get() != &log) {
    run_->backup_log_->append_page(FrameType::kLogPage, *repaired_page);
  }
  return {};
}

Result<Region> Replica::get_scrub_segment(uint64_t segment_index) const {
  const uint64_t file_size = std::min(file_.memory.get_size(), load_required_size());
  if (segment_index >= divide_up(file_size, kScrubSegmentSize))
    return make_error(EPROTO, "the file has no segment {} to scrub", segment_index);
  const uint64_t offset = segment_index * kScrubSegmentSize;
  return Region{PoolOffset{offset}, std::min(kScrubSegmentSize, file_size - offset)};
}

Result<ScrubReply> Replica::scrub_pages(const PageIndexes& pages, ScrubMode mode) {
  if (!has_file()) return make_error(ECANCELED, "the file was overwritten");
  ScrubReply reply;
  for (const uint64_t page_index : pages) {
    const bool has_expected_sum = checksum_.has_expected_sum(page_index);
    if (!has_expected_sum) ++reply.damaged_page_count;
    if (mode == ScrubMode::kCount || checksum_.verify_page(page_index)) continue;
    if (!is_mark_final(checksum_.get_marks().at(page_index))) {
      ++reply.pending_page_count;
    } else if (mode == ScrubMode::kAccept && accept_page(page_index)) {
      ++reply.accepted_page_count;
    }
  }
  request_marked_pages();
  return reply;
}

// Without a backup, a stopped server may have an intact copy.
bool Replica::accept_page(uint64_t page_index) {
  const Region page = checksum_.get_page(page_index);
  if (!run_ || !run_->backup_log_ || run_->join_log_ || !file_.is_verified_by_hosts(page))
    return false;
  checksum_.set_page_sum(page_index,
                         checksum_.compute_page_sum(page_index, file_.memory.get_bytes(page)));
  run_->backup_log_->append_page(FrameType::kLogPage, page_index);
  return true;
}

// The sum of an unreadable page equals the primary's, and a store to the page would first read it.
Result<void> Replica::erase_unreadable_pages() {
  if (file_.loader == nullptr) return {};
  for (const Region& region : file_.failed_regions) {
    for (const Region& page : file_.loader->find_unreadable_pages(region)) {
      TRY(file_.log->flush_changes());  // The record must say that the file is incomplete.
      TRY(file_.log->erase_page(page.offset));
      PageIndexes indexes;
      checksum_.append_pages(page, indexes);
      for (const uint64_t index : indexes) {
        checksum_.set_page_sum(
            index,
            checksum_.compute_page_sum(index, file_.memory.get_bytes(checksum_.get_page(index))));
      }
      TRY(file_.log->flush_changes());
      environment_.report_event(
          fmt::format("replaces the unreadable page at offset {}", to_integer(page.offset)));
    }
  }
  return {};
}

// The error may be transient, so the only current copy is not overwritten.
void Replica::mark_unreadable_pages() {
  if (file_.loader == nullptr) return;
  for (const Region& region : file_.failed_regions) {
    for (const Region& page : file_.loader->find_unreadable_pages(region)) {
      if (file_.loader->substitute_page(page)) verify_region(page);
    }
  }
}

void Replica::report_page_events() {
  const auto take_increase = [](uint64_t& reported_count, uint64_t count) {
    return count - std::exchange(reported_count, count);
  };
  if (const uint64_t count = take_increase(reported_mark_count_, checksum_.get_next_mark_id()))
    environment_.report_event(fmt::format("has found damage in {} pages", count));
  if (const uint64_t count =
          take_increase(reported_repair_count_, checksum_.get_repaired_page_count()))
    environment_.report_event(fmt::format("has repaired {} damaged pages", count));
  if (!checksum_.get_marks().empty() && run_ && is_mark_final(reported_mark_count_ - 1) &&
      take_increase(reported_final_mark_count_, reported_mark_count_) != 0) {
    environment_.report_event(
        fmt::format("has {} damaged pages of which no running replica has an intact copy; run "
                    "`poolfs fsck --repair` on the pool once the member has two copies",
                    checksum_.get_marks().size()));
  }
}

}  // namespace poolfs
