#include "pool/mapped/dependent_read.h"

#include "common/bits.h"
#include "pool/mapped/batch_executor.h"

namespace poolfs {
namespace {

using Kind = PoolOperation::Kind;

uint64_t extract_field(const Word& candidate, BitField field) {
  return extract_bits(field.first_bit < 64 ? candidate.value : candidate.tag, field.first_bit % 64,
                      field.bit_count % 64);
}

std::span<const std::byte> find_source_output(std::span<const PoolOperation> predecessors,
                                              const Dependency& dependency) {
  const size_t max_distance =
      std::min<size_t>(dependency.source_distance +
                           std::min<size_t>(dependency.alternative_count, kMaxCandidateCount),
                       predecessors.size());
  for (size_t distance = std::max<size_t>(dependency.source_distance, 1); distance <= max_distance;
       ++distance) {
    const PoolOperation& source = predecessors[predecessors.size() - distance];
    uint64_t size = source.is_dependent() ? source.get_resolved_range().size : 0;
    if (source.kind == Kind::kRead || source.kind == Kind::kLoad) size = source.length;
    if (size != 0) return {static_cast<const std::byte*>(source.output), size};
  }
  return {};
}

Region compute_range(std::span<const PoolOperation> predecessors, const PoolOperation& operation) {
  Dependency dependency;
  std::memcpy(&dependency, operation.input, sizeof(dependency));
  const std::span<const std::byte> candidates = find_source_output(predecessors, dependency);
  const size_t end_index = std::min<size_t>(
      dependency.first_candidate + std::min<size_t>(dependency.candidate_count, kMaxCandidateCount),
      candidates.size() / sizeof(Word));
  for (size_t index = dependency.first_candidate; index < end_index; ++index) {
    Word candidate;
    std::memcpy(&candidate, &candidates[index * sizeof(Word)], sizeof(Word));
    if (extract_field(candidate, dependency.condition) != dependency.expected_value) continue;
    const uint64_t unit =
        (dependency.index.bit_count == 0 ? index : extract_field(candidate, dependency.index)) -
        dependency.first_index;
    if (unit >= dependency.index_count) return {};
    const uint64_t length =
        dependency.min_length + extract_field(candidate, dependency.count) * dependency.count_scale;
    return {operation.offset + unit * dependency.index_scale,
            std::min<uint64_t>(length, operation.length)};
  }
  return {};
}

}  // namespace

PoolOperation resolve_dependency(std::span<PoolOperation> batch, size_t index, uint64_t pool_size) {
  PoolOperation& operation = batch[index];
  const Region range = compute_range(batch.first(index), operation);
  PoolOperation access{.kind = operation.kind == Kind::kDependentLoad ? Kind::kLoad : Kind::kRead,
                       .length = static_cast<uint32_t>(range.size),
                       .offset = range.offset,
                       .output = operation.output};
  if (access.length == 0 || !is_access_valid(access, pool_size)) {
    access.offset = {};
    access.length = 0;
  }
  operation.set_resolved_range({access.offset, access.length});
  return access;
}

}  // namespace poolfs
