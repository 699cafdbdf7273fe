// Reads the dynamic linker's list of objects. Unlike dlsym(), this is async-signal-safe, and keeps
// the message of dlerror().
#pragma once

#include <cstdint>

namespace poolfs::preload {

struct AddressRange {
  uintptr_t start = 0;
  uintptr_t size = 0;

  bool contains_address(uintptr_t address) const { return address - start < size; }
};

// A sanitizer's strcmp() calls dlsym(), which is intercepted.
bool are_names_equal(const char* left, const char* right);

// kOldest is GLIBC_2.2.5 in libc, and the default in another library.
enum class SymbolVersion { kDefault, kOldest };

// Returns the definition of `name` that this library hides, or 0. Searches no further than libc.
uintptr_t find_next_symbol(const char* name, SymbolVersion version = SymbolVersion::kDefault);

uintptr_t get_libc_base();
// Returns the first segment with `type` and all of `flags` in the object that is loaded at `base`.
AddressRange find_segment(uintptr_t base, uint32_t type, uint32_t flags);

}  // namespace poolfs::preload
