#include "tools/prune/directory_cursor.h"

#include <fcntl.h>

#include <bit>

namespace poolfs::prune {
namespace {

// An ancestor whose depth is a multiple of 2^n stays open within this many times 2^n levels.
constexpr size_t kAncestorSpacingFactor = 8;

}  // namespace

Result<DirectoryHandle*> DirectoryCursor::open_directory(const CacheDirectory& directory) {
  if (current_.directory == &directory) return current_.handle.get();
  const OpenDirectory previous = std::exchange(current_, {});
  if (directory.depth > 1 && directory.parent == previous.directory &&
      (ancestors_.empty() || ancestors_.back().directory != directory.parent)) {
    push_ancestor({directory.parent, TRY(previous.handle->open_directory(".", O_PATH))});
  }

  // Collects the directories between `directory` and its closest open ancestor.
  std::vector<const CacheDirectory*> closed_ancestors;
  for (const CacheDirectory* ancestor = &directory;; ancestor = ancestor->parent) {
    while (!ancestors_.empty() && ancestors_.back().directory != ancestor &&
           ancestors_.back().directory->depth >= ancestor->depth) {
      ancestors_.pop_back();
    }
    if (ancestors_.empty() ? ancestor->depth == 0 : ancestors_.back().directory == ancestor) break;
    if (ancestor != &directory) closed_ancestors.push_back(ancestor);
  }
  for (; !closed_ancestors.empty(); closed_ancestors.pop_back()) {
    const CacheDirectory* ancestor = closed_ancestors.back();
    push_ancestor({ancestor, TRY(open_from_last_ancestor(*ancestor, O_PATH))});
  }
  current_ = {&directory, TRY(open_from_last_ancestor(directory, O_RDONLY))};
  return current_.handle.get();
}

// The last ancestor, or else the root, is `directory` itself or its parent.
Result<std::unique_ptr<DirectoryHandle>> DirectoryCursor::open_from_last_ancestor(
    const CacheDirectory& directory, int flags) const {
  const bool is_open =
      ancestors_.empty() ? directory.depth == 0 : ancestors_.back().directory == &directory;
  const DirectoryHandle& start = ancestors_.empty() ? root_ : *ancestors_.back().handle;
  return start.open_directory(is_open ? "." : directory.name, flags);
}

// Climbing back through D levels then reopens O(D log D) directories.
void DirectoryCursor::push_ancestor(OpenDirectory ancestor) {
  std::erase_if(ancestors_, [&](const OpenDirectory& other) {
    const size_t depth = other.directory->depth;
    return ancestor.directory->depth - depth > kAncestorSpacingFactor << std::countr_zero(depth);
  });
  ancestors_.push_back(std::move(ancestor));
}

}  // namespace poolfs::prune
