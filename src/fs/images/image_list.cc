#include "fs/images/image_list.h"

#include <algorithm>

#include "fs/images/image_attachment.h"

namespace poolfs {
namespace {

Result<ImageListWord> load_list_word(Transaction& txn) {
  return ImageListWord::decode(TRY(txn.load(ImageListWord::get_address(txn.get_layout()))));
}

Result<void> store_list_word(Context& context, ImageListWord word) {
  return context.txn.store(ImageListWord::get_address(context.layout), word.encode());
}

// Returns the entry of the image, which the caller replaces or removes.
Result<TableEntry> free_image_record(Context& context, uint64_t index) {
  const TableEntry entry = TRY(find_image_entry(context.txn, index));
  if (entry.is_present) TRY(context.get_allocator().free_record(entry.reference));
  return entry;
}

// The search starts at a position that rotates with the index, so that an image does not get the
// serial numbers of one that was just removed.
Result<uint32_t> find_serial_numbers(std::vector<ImageRecord> images, const ImageRecord& record) {
  constexpr uint64_t kStride = (UINT32_MAX - kFirstImageSerialNumber) / kMaxAttachedImageCount;
  std::ranges::sort(images, {}, &ImageRecord::root_serial_number);
  for (const uint64_t start : {record.index % kMaxAttachedImageCount * kStride, uint64_t{0}}) {
    uint64_t first = kFirstImageSerialNumber + start;
    for (const ImageRecord& image : images) {
      if (image.root_serial_number < first + record.inode_count)
        first = std::max(first, image.get_serial_number_end());
    }
    if (first + record.inode_count <= UINT32_MAX) return static_cast<uint32_t>(first);
  }
  return make_error(EOVERFLOW, "the attached images leave no {} consecutive serial numbers",
                    record.inode_count);
}

}  // namespace

Result<void> store_image_record(Context& context, const ImageRecord& record) {
  TableEntry entry = TRY(free_image_record(context, record.index));
  const auto bytes = context.txn.build_table_record({get_bytes(record)});
  const RecordReference reference =
      TRY(context.get_allocator(entry.hash.partition).write_record(bytes, context.priority));
  return store_entry(context.txn, entry, reference, bytes);
}

Result<std::vector<ImageRecord>> load_image_list(Transaction& txn) {
  std::vector<ImageRecord> images;
  for (uint32_t index = TRY(load_list_word(txn)).first_index; index != 0;
       index = images.back().next_index) {
    const Result<ImageRecord> record = load_image_record(txn, index);
    if (!record && record.error().code == ESTALE)
      return make_corruption_error("image {} is in the list, but has no record", index);
    images.push_back(TRY(record));
  }
  return images;
}

Result<void> insert_image_record(Context& context, ImageRecord& record) {
  const ImageListWord word = TRY(load_list_word(context.txn));
  std::vector<ImageRecord> images = TRY(load_image_list(context.txn));
  if (images.size() >= kMaxAttachedImageCount)
    return make_error(EMLINK, "the pool already has {} images", images.size());
  if (word.last_index >= kMaxImageIndex)
    return make_error(EOVERFLOW, "the pool has used all {} image indices", kMaxImageIndex);
  const uint32_t index = word.last_index + 1;
  record.index = index;
  record.next_index = word.first_index;
  record.root_serial_number = TRY(find_serial_numbers(std::move(images), record));
  TRY(store_image_record(context, record));
  return store_list_word(context, {.last_index = index, .first_index = index});
}

Result<void> remove_image_record(Context& context, const ImageRecord& record) {
  ImageListWord word = TRY(load_list_word(context.txn));
  std::vector<ImageRecord> images = TRY(load_image_list(context.txn));
  TableEntry entry = TRY(free_image_record(context, record.index));
  TRY(remove_entry(context.txn, entry));
  if (word.first_index == record.index) word.first_index = record.next_index;
  const auto predecessor = std::ranges::find(images, record.index, &ImageRecord::next_index);
  if (predecessor != images.end()) {
    predecessor->next_index = record.next_index;
    TRY(store_image_record(context, *predecessor));
  }
  return store_list_word(context, word);
}

}  // namespace poolfs
