#include "fs/inode/attribute_record.h"

namespace poolfs {
namespace {

Result<TableEntry> find_attribute_entry(Context& context, const Inode& inode) {
  return find_entry(context.txn, {RecordKind::kExtendedAttributes, inode.record.number});
}

}  // namespace

Result<ExtendedAttributeMap> load_extended_attributes(Context& context, const Inode& inode) {
  if (!inode.record.has_flag(kHasExtendedAttributes)) return {};
  const TableEntry entry = TRY(find_attribute_entry(context, inode));
  if (entry.is_present) return decode_attribute_record(entry.record);
  return make_corruption_error("the extended attributes of inode {} are missing",
                               to_integer(inode.record.number));
}

Result<void> store_extended_attributes(Context& context, Inode& inode,
                                       const ExtendedAttributeMap& attributes) {
  const std::string content = encode_extended_attributes(attributes);
  if (content.size() > kMaxExtendedAttributesSize) {
    return make_error(E2BIG,
                      "the extended attributes of a file would take {} bytes; the limit is {}",
                      content.size(), kMaxExtendedAttributesSize);
  }
  PartitionAllocator& allocator =
      context.get_allocator(context.layout.get_home_partition(inode.record.number));
  TableEntry entry = TRY(find_attribute_entry(context, inode));
  if (entry.is_present) TRY(context.get_allocator().free_record(entry.reference));
  inode.record.set_flag(kHasExtendedAttributes, !attributes.empty());
  if (attributes.empty())
    return entry.is_present ? remove_entry(context.txn, entry) : Result<void>();

  const ExtendedAttributeRecord header{.inode = inode.record.number};
  const auto bytes =
      context.txn.build_table_record({get_bytes(header), std::as_bytes(std::span(content))});
  // A record in the data heap stays there even if it shrinks. The transaction then frees and
  // allocates one unit of the same heap, which permits Priority::kEmergency (R8).
  const bool is_in_block = entry.is_present && entry.reference.get_heap() == Heap::kData;
  const Heap heap = is_in_block ? Heap::kData : Allocator::get_record_heap(bytes.size());
  const bool is_replacement = entry.is_present && entry.reference.get_heap() == heap;
  const Priority priority = is_replacement ? Priority::kEmergency : Priority::kNormal;
  return store_entry(context.txn, entry, TRY(allocator.write_record(bytes, priority, heap)), bytes);
}

}  // namespace poolfs
