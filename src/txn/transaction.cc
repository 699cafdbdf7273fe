// The read phase of a transaction.
#include "txn/transaction.h"

#include <algorithm>

#include "txn/record_batch.h"

namespace poolfs {

Transaction::Transaction(ReconnectingConnection& connection, std::optional<WorkerIndex> worker)
    : connection_(connection),
      memory_(connection.get_memory()),
      metadata_cache_(connection.get_pool_context().metadata_cache.get()),
      worker_(worker) {}

void Transaction::begin_attempt() {
  ++sequence_;
  is_validated_ = true;
  is_fetch_unordered_ = has_later_value_ = false;
  access_hashes_ = {};
  accesses_.clear();
  staged_writes_.clear();
  data_writes_.begin_attempt();
  assumptions_.clear();
  prefetches_.clear();
  samples_.clear();
  global_refreshes_.clear();
  // A host commits too rarely in each partition to learn of priority requests by its commits alone.
  if (worker_ && get_layout().is_partitioned())
    refresh_global_words(PriorityRequest::get_address(get_layout()), PriorityRequest::kWordCount);
  validated_batch_.clear_results();
  staged_copies_.clear();
  staged_hazard_ = {};
  arena_.release();
}

Result<Transaction::Access*> Transaction::fetch_access(PoolOffset address) {
  if (metadata_cache_ != nullptr) return &add_access(address, TRY(fetch_remote_word(address)));
  is_validated_ = false;
  return &add_access(address, TRY(load_word(connection_, address)));
}

Result<Word> Transaction::fetch_remote_word(PoolOffset address) {
  if (validated_batch_.find_word(address) == nullptr) {
    const bool awaits_refresh =
        std::ranges::any_of(prefetches_, [address](const PoolOperation& load) {
          return load.offset <= address && address < load.offset + load.length;
        });
    if (!awaits_refresh) {
      if (const auto hint = metadata_cache_->words.find(address)) {
        is_validated_ = false;
        return *hint;
      }
      refresh(address);
    }
    begin_validated_batch();
    TRY(fetch_validated_batch());
  }
  const ValidatedReadBatch::LoadedWord loaded = *validated_batch_.find_word(address);
  is_validated_ = is_validated_ && is_current_with_read_set(loaded);
  return resolve(address, loaded.word);
}

// Requires a validated read set.
bool Transaction::is_current_with_read_set(const ValidatedReadBatch::LoadedWord& loaded) const {
  if (!is_fetch_unordered_) return loaded.is_stable;
  // Invariant 6.
  const TransactionId writer = poolfs::get_transaction_id(loaded.word);
  return is_clean(loaded.word) && get_transaction_worker(writer) != kNoWorker &&
         std::ranges::any_of(accesses_, [writer](const Access& access) {
           return poolfs::get_transaction_id(access.original) == writer;
         });
}

ValidatedReadBatch& Transaction::begin_validated_batch() {
  validated_batch_.clear_steps();
  for (const PoolOperation& load : prefetches_) validated_batch_.add_words(load);
  prefetches_.clear();
  return validated_batch_;
}

Result<void> Transaction::fetch_validated_batch() {
  validated_batch_.build_batch(batch_);
  return finish_read_batch(ReadBatch::kSnapshot);
}

Result<Word> Transaction::resolve(PoolOffset address, const Word& word) {
  if (is_clean(word)) return word;
  is_validated_ = false;
  return resolve_word(connection_, address, word);
}

Result<uint64_t> Transaction::load_unvalidated(PoolOffset address) {
  // The fetched copy qualifies only if the read set was valid at the end of the same batch.
  // Otherwise it could be older than a word of the read set.
  if (const auto* loaded = validated_batch_.find_word(address);
      loaded != nullptr && is_validated_ && !is_fetch_unordered_) {
    has_later_value_ = has_later_value_ || !loaded->is_stable;
    return TRY(resolve(address, loaded->word)).value;
  }
  is_validated_ = false;
  return TRY(load_word(connection_, address)).value;
}

Result<std::span<const Word>> Transaction::sample(PoolOffset address, uint32_t word_count,
                                                  std::optional<PoolOffset> guard) {
  const std::span<Word> words = allocate_words(word_count);
  const auto* loaded_guard = guard ? validated_batch_.find_word(*guard) : nullptr;
  const bool is_ordered =
      !is_fetch_unordered_ || (loaded_guard != nullptr && loaded_guard->is_stable &&
                               loaded_guard->word == TRY(load_original(*guard)));
  for (uint32_t index = 0; index < word_count && is_validated_; ++index) {
    const auto* loaded = validated_batch_.find_word(get_word_address(address, index));
    is_validated_ = loaded != nullptr && loaded->is_stable && is_clean(loaded->word) && is_ordered;
    if (is_validated_) words[index] = loaded->word;
  }
  if (is_validated_) return words;
  if (metadata_cache_ != nullptr) {
    samples_.push_back(
        {prefetches_.emplace_back(PoolOperation::make_load(address, words)), guard.has_value()});
  } else {
    TRY(load_words(connection_, address, words));
  }
  return words;
}

// Follows the batch that has loaded the samples.
Result<void> Transaction::resolve_samples() {
  for (const auto& [load, has_guard] : samples_) {
    const std::span words(static_cast<Word*>(load.output), load.length / kWordSize);
    if ((is_fetch_unordered_ && !has_guard) || !std::ranges::all_of(words, is_clean))
      has_later_value_ = true;
    TRY(resolve_words(connection_, load.offset, words));
  }
  samples_.clear();
  return {};
}

void Transaction::store_private(PoolOffset address, const Word& original, uint64_t value) {
  Access& access = accesses_.emplace_back(address, original);
  access.value = value;
  access.is_in_write_set = true;
}

Result<void> Transaction::add_to_read_set(PoolOffset address, const Word& word) {
  if (is_fetch_unordered_) is_validated_ = false;
  return add_slot_to_read_set(address, word);
}

Result<void> Transaction::add_slot_to_read_set(PoolOffset address, const Word& word) {
  const auto* loaded = validated_batch_.find_word(address);
  is_validated_ = is_validated_ && loaded != nullptr && loaded->word == word &&
                  is_current_with_read_set(*loaded);
  return add_loaded_word(address, word);
}

Result<void> Transaction::add_bucket_version_to_read_set(PoolOffset address, const Word& word) {
  if (std::exchange(is_fetch_unordered_, metadata_cache_ != nullptr)) is_validated_ = false;
  return add_loaded_word(address, word);
}

Result<void> Transaction::add_loaded_word(PoolOffset address, const Word& word) {
  cache_word(address, word);
  const Access* access = find_access(address);
  if (access == nullptr) {
    add_access(address, word);
  } else if (access->original != word) {
    return request_retry(RetryReason::kConflict);
  }
  return {};
}

void Transaction::assume_value(PoolOffset address, uint64_t value) {
  const TransactionId transaction_id =
      make_transaction_id(kNoWorker, connection_.get_pool_context().environment.generate_random());
  const Word word = make_word(value, transaction_id, WordState::kClean);
  assumptions_.push_back(PoolOperation::make_retag(address, word, kWordStateMask));
  add_access(address, word);
  is_validated_ = false;
}

void Transaction::assume_no_match(Region words, uint64_t value, uint64_t mask) {
  assumptions_.push_back(PoolOperation::make_scan(words, value, {mask, kWordStateMask}));
  is_validated_ = false;
}

std::span<Word> Transaction::allocate_words(size_t count) {
  return {reinterpret_cast<Word*>(allocate_bytes(count * kWordSize).data()), count};
}

void Transaction::prefetch(PoolOffset address, uint32_t word_count) {
  if (metadata_cache_ == nullptr) return prefetch_memory({address, word_count * kWordSize});
  for (uint32_t index = 0; index < word_count; ++index) {
    if (!metadata_cache_->words.find(get_word_address(address, index)))
      return refresh(address, word_count);
  }
}

void Transaction::refresh(PoolOffset address, uint32_t word_count) {
  if (metadata_cache_ == nullptr) return prefetch_memory({address, word_count * kWordSize});
  for (const PoolOperation& load : prefetches_) {
    if (load.offset == address && load.length >= word_count * kWordSize) return;
  }
  prefetches_.push_back(PoolOperation::make_load(address, allocate_words(word_count)));
}

void Transaction::refresh_global_words(PoolOffset address, uint32_t word_count) {
  if (!get_layout().is_partitioned()) return refresh(address, word_count);
  if (metadata_cache_ != nullptr &&
      std::ranges::count(global_refreshes_, address, &Region::offset) == 0) {
    global_refreshes_.push_back({address, word_count * kWordSize});
  }
}

void Transaction::insert_global_loads(size_t index, PartitionSet partitions) {
  const size_t old_count = prefetches_.size();
  for (const auto& [address, size] : global_refreshes_) {
    const uint64_t distance = to_integer(address) - to_integer(get_layout().get_global_word(0));
    for (const PartitionIndex partition : partitions) {
      prefetches_.push_back(PoolOperation::make_load(
          get_layout().get_global_word(0, partition) + distance, allocate_words(size / kWordSize)));
    }
  }
  global_refreshes_.clear();
  if (!partitions.empty()) connection_.set_refreshed_partition(*partitions.begin());
  batch_.insert(batch_.begin() + static_cast<ptrdiff_t>(index),
                prefetches_.begin() + static_cast<ptrdiff_t>(old_count), prefetches_.end());
}

void Transaction::append_prefetches() {
  batch_.insert(batch_.end(), prefetches_.begin(), prefetches_.end());
}

void Transaction::update_cache() {
  if (metadata_cache_ == nullptr) return;
  for (const PoolOperation& load : prefetches_) {
    for (size_t index = 0; index < load.length / kWordSize; ++index) {
      metadata_cache_->update_word(get_word_address(load.offset, index),
                                   static_cast<Word*>(load.output)[index]);
    }
  }
  prefetches_.clear();
  for (const PoolOperation& operation : batch_) {
    if (operation.kind == PoolOperation::Kind::kCompare &&
        operation.observed != operation.expected) {
      metadata_cache_->update_word(operation.offset, operation.observed);
    }
  }
}

// Sends `batch_`, which includes the prefetches, followed by a comparison of the whole read set.
Result<void> Transaction::finish_read_batch(ReadBatch kind) {
  has_failed_comparisons_ = false;
  const bool stores_hazard = needs_hazard_store();
  const size_t assumption_count = assumptions_.size();
  batch_.insert(batch_.begin(), assumptions_.begin(), assumptions_.end());
  assumptions_.clear();
  const bool writes_data = data_writes_.append_writes(batch_, connection_);
  append_hazard(batch_);
  const size_t first_comparison = batch_.size();
  append_comparisons(batch_, true);
  const PartitionSet partitions = get_layout().find_partitions(batch_);
  // Invariant 5: these comparisons could only repeat the previous validation.
  const bool skips_validation =
      kind == ReadBatch::kSnapshot && is_validated_ && partitions.size() > 1 && !stores_hazard;
  if (skips_validation) batch_.resize(first_comparison);
  const PartitionSet used_partitions =
      skips_validation ? get_layout().find_partitions(batch_) : partitions;
  TRY(check_no_stall(used_partitions));
  if (!global_refreshes_.empty()) insert_global_loads(batch_.size(), used_partitions);
  validated_batch_.clear_results();
  if (stores_hazard) stored_hazard_ = {};
  const size_t failed_index = TRY(stores_hazard || writes_data ? connection_.execute_writes(batch_)
                                                               : connection_.execute(batch_));
  if (stores_hazard) stored_hazard_ = staged_hazard_;
  if (writes_data) data_writes_.record_sent_writes();
  if (failed_index < assumption_count) data_writes_.forget_sent_writes();  // They were skipped.
  if (kind == ReadBatch::kSnapshot)
    validated_batch_.collect_results(std::span(batch_).subspan(assumption_count), *metadata_cache_);
  update_cache();
  is_fetch_unordered_ = partitions.size() > 1;
  has_later_value_ = has_later_value_ && skips_validation;
  is_validated_ = failed_index == batch_.size();
  if (!is_validated_) return request_retry(RetryReason::kConflict);
  return resolve_samples();
}

Result<void> Transaction::execute_loads(std::span<const PoolOperation> loads) {
  batch_.assign(loads.begin(), loads.end());
  if (metadata_cache_ == nullptr) {
    is_validated_ = false;
    return connection_.execute_reads(batch_);
  }
  append_prefetches();
  return finish_read_batch();
}

Result<void> Transaction::execute_guarded_reads(PoolOffset guard,
                                                std::span<const PoolOperation> reads) {
  const Word guard_word = TRY(load_original(guard));
  if (metadata_cache_ != nullptr) {
    batch_.clear();
    for (const PoolOperation& read : reads) {
      const std::span output(static_cast<std::byte*>(read.output), read.length);
      auto prefix = validated_batch_.find_bytes(guard, guard_word, read.offset);
      prefix = prefix.first(std::min(prefix.size(), output.size()));
      const std::span<std::byte> remainder = copy_bytes(prefix, output);
      if (remainder.empty()) continue;
      batch_.push_back(PoolOperation::make_read(read.offset + prefix.size(), remainder));
    }
    if (batch_.empty()) return {};
    // Invariant 5: `guard` validates bytes of another partition only in a later batch.
    if (get_layout().find_partitions(batch_) !=
        PartitionSet::make(get_layout().get_partition(guard))) {
      has_failed_comparisons_ = false;
      TRY(connection_.execute(batch_));
      require_validation();
      return validate();
    }
    append_prefetches();
    return finish_read_batch();
  }
  batch_.assign(reads.begin(), reads.end());
  if (!find_access(guard)->is_compared) return finish_read_batch();
  batch_.push_back(PoolOperation::make_compare(guard, guard_word));
  if (TRY(connection_.execute(batch_)) != batch_.size())
    return request_retry(RetryReason::kConflict);
  if (accesses_.size() == 1) is_validated_ = true;
  return {};
}

Result<void> Transaction::restrict_validation(std::span<const PoolOffset> guards) {
  for (const PoolOffset guard : guards) TRY(load(guard));
  // R9: the hazard store must precede a comparison of the whole read set, and this is the last one.
  if (needs_hazard_store()) is_validated_ = false;
  TRY(validate());
  for (Access& access : accesses_)
    access.is_compared = std::ranges::count(guards, access.address) > 0;
  return {};
}

std::optional<CachedCopy> Transaction::find_cached_copy(PoolOffset guard, const Word& guard_word,
                                                        PoolOffset offset) const {
  if (metadata_cache_ == nullptr || connection_.is_repairing_pages()) return std::nullopt;
  auto hint = metadata_cache_->copies.find(offset);
  if (hint && (hint->guard_address != guard || hint->guard != guard_word)) hint.reset();
  return hint;
}

std::optional<CachedCopy> Transaction::find_cached_record(PoolOffset slot) {
  const auto word = metadata_cache_->words.find(slot);
  if (!word) return std::nullopt;
  const auto offset = RecordReference(word->value).locate(get_layout());
  return offset ? find_cached_copy(slot, *word, *offset) : std::nullopt;
}

std::span<const std::byte> Transaction::find_known_bytes(PoolOffset guard, const Word& guard_word,
                                                         Region region) {
  const auto [offset, size] = region;
  for (const StagedWrite& write : staged_writes_) {
    if (write.offset == offset && write.bytes.size() >= size) return write.bytes.first(size);
  }
  const auto hint = find_cached_copy(guard, guard_word, offset);
  if (!hint || hint->bytes.size() < size) return {};
  const std::span<std::byte> copy = allocate_bytes(size);
  std::copy_n(hint->bytes.begin(), size, copy.begin());
  return copy;
}

Result<std::span<const std::byte>> Transaction::copy_guarded(PoolOffset guard, PoolOffset offset,
                                                             size_t size) {
  const Word guard_word = TRY(load_original(guard));
  if (const auto bytes = find_known_bytes(guard, guard_word, {offset, size}); !bytes.empty())
    return bytes;
  const std::span<std::byte> copy = allocate_bytes(size);
  Word word;
  if (memory_ != nullptr && memory_->try_read(offset, copy) && memory_->try_load(guard, word) &&
      word == guard_word) {
    return copy;
  }
  const auto read = PoolOperation::make_read(offset, copy);
  TRY(execute_guarded_reads(guard, {&read, 1}));
  if (metadata_cache_ != nullptr) {
    metadata_cache_->copies.insert(offset, {guard, guard_word, {copy.begin(), copy.end()}});
  }
  return copy;
}

Result<void> Transaction::fetch_records(std::span<const GuardedRecord> records) {
  if (metadata_cache_ == nullptr || records.size() < 2) return {};
  RecordBatch batch;
  std::pmr::vector<PoolOffset> guards(get_arena());
  for (const auto& [guard, reference] : records) {
    const PoolOffset offset = TRY(reference.locate(get_layout()));
    if (std::ranges::count(staged_writes_, offset, &StagedWrite::offset) > 0 ||
        find_cached_copy(guard, TRY(load_original(guard)), offset)) {
      continue;
    }
    TRY(batch.add_record(get_layout(), reference.get_value()));
    guards.push_back(guard);
  }
  if (guards.size() < 2) return {};
  const std::vector<PoolOperation> reads = batch.make_reads();
  TRY(execute_loads(reads));
  for (size_t index = 0; index < guards.size(); ++index) {
    const auto copy = RecordBatch::get_record(reads[index]);
    const Word guard_word = TRY(load_original(guards[index]));
    metadata_cache_->copies.insert(reads[index].offset,
                                   {guards[index], guard_word, {copy.begin(), copy.end()}});
  }
  return {};
}

}  // namespace poolfs
