#pragma once

#include <map>

#include "fs/images/image_attachment.h"
#include "image/archive_tree.h"
#include "image/image_stream.h"

namespace poolfs::test {

// Returns the source of an image that has a regular file with each of the paths and `contents`.
inline ImageSource make_image_source(std::map<std::string, std::string> contents) {
  return [contents = std::move(contents)](const ImageSink& sink) -> Result<ImageHeader> {
    ImageStream stream(sink);
    ArchiveTree tree;
    for (const auto& [path, content] : contents) {
      const uint64_t offset = TRY(stream.append_bytes(content));
      TRY(tree.add_inode(path, {.mode = S_IFREG | 0644, .size = content.size(), .offset = offset}));
    }
    return stream.write_metadata(TRY(tree.make_plan()));
  };
}

}  // namespace poolfs::test
