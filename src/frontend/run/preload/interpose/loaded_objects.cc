#include "frontend/run/preload/interpose/loaded_objects.h"

#include <link.h>

#include <atomic>
#include <span>

namespace poolfs::preload {
namespace {

constexpr uint16_t kHiddenVersionBit = 0x8000;
// Index 1 names the library itself.
constexpr uint16_t kOldestVersionIndex = 2;

template <typename Element>
const Element* find_table(const link_map& object, Elf64_Sxword tag) {
  for (const Elf64_Dyn* entry = object.l_ld; entry->d_tag != DT_NULL; ++entry) {
    if (entry->d_tag != tag) continue;
    // The dynamic linker does not relocate a read-only dynamic section.
    const uintptr_t value = entry->d_un.d_ptr;
    return reinterpret_cast<const Element*>(value < object.l_addr ? value + object.l_addr : value);
  }
  return nullptr;
}

// Returns 0 unless the symbol at `index` is the definition of `name` with `version`.
uintptr_t resolve_symbol(const link_map& object, uint32_t index, const char* name,
                         SymbolVersion version) {
  const Elf64_Sym& symbol = find_table<Elf64_Sym>(object, DT_SYMTAB)[index];
  const auto* versions = find_table<uint16_t>(object, DT_VERSYM);
  const uint16_t version_index = versions != nullptr ? versions[index] : 0;
  const bool has_version = version == SymbolVersion::kOldest
                               ? version_index == (kHiddenVersionBit | kOldestVersionIndex)
                               : (version_index & kHiddenVersionBit) == 0;
  if (symbol.st_shndx == SHN_UNDEF || !has_version ||
      !are_names_equal(find_table<char>(object, DT_STRTAB) + symbol.st_name, name)) {
    return 0;
  }
  const uintptr_t address = object.l_addr + symbol.st_value;
  const bool is_indirect = ELF64_ST_TYPE(symbol.st_info) == STT_GNU_IFUNC;
  return is_indirect ? reinterpret_cast<uintptr_t (*)()>(address)() : address;
}

uintptr_t find_sysv_symbol(const link_map& object, const char* name, SymbolVersion version) {
  // header: the bucket count and the symbol count.
  const auto* header = find_table<uint32_t>(object, DT_HASH);
  if (header == nullptr || header[0] == 0) return 0;
  uint32_t hash = 0;
  for (const char* next = name; *next != '\0'; ++next) {
    hash = (hash << 4) + *next;
    hash = (hash ^ ((hash >> 24) & 0xf0)) & 0x0fffffff;
  }
  const uint32_t* buckets = header + 2;
  const uint32_t* chain = buckets + header[0];
  for (uint32_t index = buckets[hash % header[0]]; index != 0; index = chain[index]) {
    if (const uintptr_t address = resolve_symbol(object, index, name, version); address != 0)
      return address;
  }
  return 0;
}

uintptr_t find_symbol(const link_map& object, const char* name,
                      SymbolVersion version = SymbolVersion::kDefault) {
  const auto* header = find_table<uint32_t>(object, DT_GNU_HASH);
  if (header == nullptr || header[0] == 0) return find_sysv_symbol(object, name, version);
  uint32_t hash = 5381;
  for (const char* next = name; *next != '\0'; ++next) hash = hash * 33 + *next;
  // header: the bucket count, the first hashed symbol, and the 64-bit words of the Bloom filter.
  const uint32_t* buckets = header + 4 + 2 * header[2];
  const uint32_t* chain = buckets + header[0] - header[1];
  for (uint32_t index = buckets[hash % header[0]]; index != 0; ++index) {
    if ((chain[index] | 1) == (hash | 1)) {
      if (const uintptr_t address = resolve_symbol(object, index, name, version); address != 0)
        return address;
    }
    if ((chain[index] & 1) != 0) break;
  }
  return 0;
}

bool is_libc(const link_map& object) { return find_symbol(object, "gnu_get_libc_release") != 0; }

const link_map* get_next_object() {
  const link_map* object = _r_debug.r_map;
  while (object->l_ld != _DYNAMIC) object = object->l_next;
  return object->l_next;
}

}  // namespace

bool are_names_equal(const char* left, const char* right) {
  while (*left == *right && *left != '\0') ++left, ++right;
  return *left == *right;
}

uintptr_t find_next_symbol(const char* name, SymbolVersion version) {
  for (const link_map* object = get_next_object(); object != nullptr; object = object->l_next) {
    if (is_libc(*object)) return find_symbol(*object, name, version);
    if (const uintptr_t address = find_symbol(*object, name); address != 0) return address;
  }
  return 0;
}

uintptr_t get_libc_base() {
  static constinit std::atomic<uintptr_t> base = 0;
  for (const link_map* object = get_next_object(); base == 0; object = object->l_next) {
    if (is_libc(*object)) base = object->l_addr;
  }
  return base;
}

AddressRange find_segment(uintptr_t base, uint32_t type, uint32_t flags) {
  if (base == 0) return {};
  const auto& header = *reinterpret_cast<const Elf64_Ehdr*>(base);
  for (const Elf64_Phdr& segment :
       std::span(reinterpret_cast<const Elf64_Phdr*>(base + header.e_phoff), header.e_phnum)) {
    if (segment.p_type == type && (segment.p_flags & flags) == flags) {
      return {base + segment.p_vaddr, segment.p_memsz};
    }
  }
  return {};
}

}  // namespace poolfs::preload
