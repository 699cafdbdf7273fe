#include "pool/mapped/pool_memory.h"

#include <cpuid.h>

#include "pool/mapped/batch_executor.h"
#include "pool/mapped/dependent_read.h"

namespace poolfs {
namespace {

struct CpuidRegisters {
  unsigned eax = 0;
  unsigned ebx = 0;
  unsigned ecx = 0;
  unsigned edx = 0;
};

CpuidRegisters read_cpuid(unsigned leaf) {
  CpuidRegisters registers;
  __get_cpuid_count(leaf, 0, &registers.eax, &registers.ebx, &registers.ecx, &registers.edx);
  return registers;
}

}  // namespace

Result<size_t> PoolMemory::execute(std::span<PoolOperation> batch) const {
  BatchExecutor executor(*this);
  for (const PoolOperation& operation : batch) {
    if (operation.kind == PoolOperation::Kind::kCas) prefetch_for_cas(operation.offset);
  }
  for (size_t index = 0; index < batch.size(); ++index) {
    if (batch[index].is_dependent()) {
      executor.push_back(resolve_dependency(batch, index, get_size()));
    } else {
      executor.execute_operation(batch[index]);
    }
  }
  if (executor.has_invalid_access()) TRY(validate_batch(batch, get_size()));
  return executor.get_failed_index();
}

void PoolMemory::write_back_range(Region region) const {
  if (has_write_back_) write_back_lines(bytes_.data(), to_integer(region.offset), region.size);
}

Result<Word> PoolMemory::load_word(PoolOffset address) const {
  Word word;
  auto load = PoolOperation::make_load(address, {&word, 1});
  TRY(execute({&load, 1}));
  return word;
}

Result<bool> PoolMemory::swap_word(PoolOffset address, const Word& expected,
                                   const Word& desired) const {
  auto swap = PoolOperation::make_cas(address, expected, desired, true);
  return TRY(execute({&swap, 1})) == 1;
}

Result<void> validate_batch(std::span<const PoolOperation> batch, uint64_t pool_size) {
  for (const PoolOperation& operation : batch) {
    if (is_access_valid(operation, pool_size)) continue;
    return make_error(
        EFAULT, "access of {} bytes at offset {} is misaligned or outside the pool of {} bytes",
        get_access_length(operation), to_integer(operation.offset), pool_size);
  }
  return {};
}

Result<void> check_cpu_features(bool has_write_back) {
  const unsigned vendor = read_cpuid(0).ebx;
  const unsigned required_features = bit_CMPXCHG16B | bit_AVX;
  if ((vendor != signature_INTEL_ebx && vendor != signature_AMD_ebx) ||
      (read_cpuid(1).ecx & required_features) != required_features) {
    return make_error(ENOTSUP,
                      "this CPU does not guarantee atomic 16-byte loads; poolfs needs an Intel or "
                      "AMD CPU with AVX and CMPXCHG16B");
  }
  if (has_write_back && (read_cpuid(7).ebx & bit_CLWB) == 0) {
    return make_error(ENOTSUP, "this CPU lacks CLWB, which cache-line write-back needs");
  }
  return {};
}

}  // namespace poolfs
