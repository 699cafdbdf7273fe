// Images that are written in one pass, from a directory or from the output of real archivers.
#include <fcntl.h>
#include <gmock/gmock.h>
#include <sys/mman.h>

#include <map>

#include "common/os/file_descriptor.h"
#include "image/archive_tree.h"
#include "image/image_reader.h"
#include "support/commands.h"
#include "support/paths.h"
#include "support/result_assertions.h"
#include "tools/image/tar_image.h"

namespace poolfs::test {
namespace {

using testing::HasSubstr;
// A description of each path of an image.
using TreeDescription = std::map<std::string, std::string>;

class SparseImageFile final : public PoolReader {
 public:
  ImageSink get_sink() {
    return [this](uint64_t offset, std::span<const std::byte> bytes) -> Result<void> {
      EXPECT_FALSE(has_header_) << "the write at offset " << offset << " follows the header";
      has_header_ = offset == 0;
      EXPECT_EQ(pwrite(file_.get(), bytes.data(), bytes.size(), static_cast<off_t>(offset)),
                std::ssize(bytes));
      return {};
    };
  }

  Result<void> read_bytes(PoolOffset offset, std::span<std::byte> output) override {
    EXPECT_EQ(pread(file_.get(), output.data(), output.size(), static_cast<off_t>(offset)),
              std::ssize(output));
    return {};
  }

  bool has_header() const { return has_header_; }

  TreeDescription describe_tree(const ImageHeader& header) {
    EXPECT_EQ(lseek(file_.get(), 0, SEEK_END), header.size);
    const auto image = REQUIRE(ImageReader::open(*this, {PoolOffset{0}, header.size}, 0));
    REQUIRE(image->validate(*this));
    EXPECT_TRUE(image->has_data_checksums());
    TreeDescription description;
    describe_subtree(*image, kRootInode, ".", description);
    return description;
  }

 private:
  void describe_subtree(const ImageReader& image, InodeNumber number, const std::string& path,
                        TreeDescription& description) {
    const ImageInode inode = REQUIRE(image.read_inode(*this, number));
    const Attributes& attributes = inode.attributes;
    EXPECT_TRUE(attributes.is_sealed) << path;
    std::string content(S_ISDIR(attributes.mode) ? 0 : attributes.size, '\0');
    if (!content.empty())
      REQUIRE(image.read_data(*this, inode.data_offset, as_writable_bytes(std::span(content))));
    if (content.size() > 16)
      content = fmt::format("{} bytes, hash {}", content.size(), std::hash<std::string>{}(content));
    description[path] =
        fmt::format("{:o} {}:{} links {} time {} {}", attributes.mode, attributes.uid,
                    attributes.gid, attributes.link_count, attributes.modify_time, content);
    for (const DirectoryEntry& entry : REQUIRE(image.list_entries(*this, inode)))
      describe_subtree(image, entry.inode, path + "/" + entry.name, description);
  }

  FileDescriptor file_{memfd_create("image", MFD_CLOEXEC)};
  bool has_header_ = false;
};

class ImageStreamTest : public testing::Test {
 protected:
  void run_script(const std::string& script) const {
    run_shell_checked("cd \"$1\"; umask 022; " + script, {directory_.get_path()});
  }

  void create_source_tree() const {
    run_script(R"script(
      mkdir -p source/bin source/empty; cd source
      seq 400000 >bin/large; echo short >bin/small; touch zero; chmod 4711 bin/small
      ln bin/small link; ln -s /etc/passwd absolute; ln -s "$(printf '%0300d' 0)" long; mkfifo fifo
      mkdir "$(printf '%0200d' 0)"; echo name >"$(printf '%0200d/%0255d' 0 1)"
      echo bytes >$'\xff'; echo decomposed >$'e\xcc\x81'
      truncate -s 1M sparse; echo middle >>sparse; truncate -s 3M sparse; truncate -s 2M hole
      cp --sparse=always sparse $'sparse\xc3\xa9name'
      find . -exec touch -h -d @1000 {} +)script");
  }

  TreeDescription describe_source_tree() const {
    SparseImageFile file;
    return file.describe_tree(
        REQUIRE(stream_directory_image(directory_.get_path() / "source", file.get_sink())));
  }

  Result<TreeDescription> describe_archive() const {
    const FileDescriptor input(open((directory_.get_path() / "archive").c_str(), O_RDONLY));
    SparseImageFile file;
    const Result<ImageHeader> header = stream_tar_image(input.get(), file.get_sink());
    EXPECT_EQ(file.has_header(), header.has_value());
    return file.describe_tree(TRY(header));
  }

  // `entries` holds calls of add(name, type, linkname).
  void write_archive(const std::string& entries) const {
    run_script(fmt::format(R"(python3 - <<'END'
from tarfile import DIRTYPE, LNKTYPE, PAX_FORMAT, REGTYPE, SYMTYPE, TarInfo, open
with open("archive", "w", format=PAX_FORMAT) as archive:
    def add(name, type=REGTYPE, linkname="", mode=0o644, uid=0):
        entry = TarInfo(name)
        entry.type, entry.linkname, entry.mode, entry.uid = type, linkname, mode, uid
        archive.addfile(entry)
    {}
END)",
                           entries));
  }

  TemporaryDirectory directory_;
};

TEST_F(ImageStreamTest, DirectoryKeepsContentAndAttributes) {
  create_source_tree();
  const TreeDescription tree = describe_source_tree();
  const std::string owner = fmt::format("{}:{}", getuid(), getgid());
  const std::string large = read_file(directory_.get_path() / "source/bin/large");
  EXPECT_EQ(tree.size(), 17);
  EXPECT_EQ(tree.at("./link"), "104711 " + owner + " links 2 time 1000000000000 short\n");
  EXPECT_EQ(tree.at("./absolute"), "120777 " + owner + " links 1 time 1000000000000 /etc/passwd");
  EXPECT_THAT(tree.at("./bin/large"), HasSubstr(std::to_string(std::hash<std::string>{}(large))));
}

TEST_F(ImageStreamTest, EmptyDirectoryGivesAValidImage) {
  run_script("mkdir source");
  EXPECT_EQ(describe_source_tree().size(), 1);
}

TEST_F(ImageStreamTest, ArchiveOfGnuTarEqualsItsDirectory) {
  create_source_tree();
  const TreeDescription expected = describe_source_tree();
  for (const char* options : {"--format=gnu", "--format=gnu --sparse", "--format=pax",
                              "--format=pax --sparse", "--gzip", "--xz --sparse"}) {
    run_script(fmt::format("XZ_OPT=-0 tar -cf archive -C source {} .", options));
    EXPECT_EQ(REQUIRE(describe_archive()), expected) << options;
  }
}

TEST_F(ImageStreamTest, GlobalHeaderOfGitArchiveIsNoEntry) {
  run_script(R"(
    git init -q source; cd source; mkdir src; echo text >src/main.c; git add .
    GIT_COMMITTER_DATE='@1000 +0000' git -c user.name=test -c user.email=test@example.com \
      commit -q -m test
    git archive HEAD >../archive)");
  EXPECT_EQ(REQUIRE(describe_archive()),
            (TreeDescription{{".", "40755 0:0 links 3 time 0 "},
                             {"./src", "40775 0:0 links 2 time 1000000000000 "},
                             {"./src/main.c", "100664 0:0 links 1 time 1000000000000 text\n"}}));
}

TEST_F(ImageStreamTest, LaterEntryReplacesEarlierOne) {
  write_archive(
      "add('a/b/file', mode=0o600); add('link', LNKTYPE, './a/b/file'); add('a//b/./file'); "
      "add('a', DIRTYPE, mode=0o700); add('self'); add('self', LNKTYPE, 'self'); "
      "add('name', SYMTYPE, '/etc'); add('name', DIRTYPE); add('name/passwd')");
  EXPECT_EQ(REQUIRE(describe_archive()),
            (TreeDescription{{".", "40755 0:0 links 4 time 0 "},
                             {"./a", "40700 0:0 links 3 time 0 "},
                             {"./a/b", "40755 0:0 links 2 time 0 "},
                             {"./a/b/file", "100644 0:0 links 1 time 0 "},
                             {"./link", "100600 0:0 links 1 time 0 "},
                             {"./name", "40644 0:0 links 2 time 0 "},
                             {"./name/passwd", "100644 0:0 links 1 time 0 "},
                             {"./self", "100644 0:0 links 1 time 0 "}}));
}

TEST_F(ImageStreamTest, InvalidEntryIsRefusedByName) {
  for (const auto& [entries, expected_message] : std::map<std::string, std::string>{
           {"add('/file')", "/file: an absolute path would leave the image"},
           {"add('a/../../file')", R"(a/../../file: a ".." component)"},
           {"add('link', SYMTYPE, '..'); add('link/file')",
            "link/file: its component link is a symbolic link"},
           {"add('file'); add('file/child')", "file/child: its component file is not a directory"},
           {"add('link', LNKTYPE, '../file')", R"(link: hard link to ../file: a "..")"},
           {"add('link', LNKTYPE, 'missing')", "link: hard link to missing: the target"},
           {"add('a', DIRTYPE); add('link', LNKTYPE, 'a')", "link: hard link to a: the target"},
           {"add('a/file'); add('a')", "a: it would replace a directory"},
           {"add('.')", ".: it would replace a directory"},
           {"add('n' * 256)", "nnn: a name exceeds 255 bytes"},
           {"add('link', SYMTYPE, 't' * 4096)", "link: the link target has 4096 bytes"},
           {"add('file', uid=2**32)", "file: user 4294967296 or group 0 is out of range"}}) {
    write_archive(entries);
    const Result<TreeDescription> result = describe_archive();
    ASSERT_FALSE(result) << entries;
    EXPECT_THAT(result.error().message, HasSubstr(expected_message));
  }
}

TEST_F(ImageStreamTest, TruncatedStreamIsRefused) {
  constexpr size_t kRecordSize = 512;
  run_script(
      "mkdir -p source/a; seq 300 >source/a/file; ln -s a source/link; "
      "tar -cf archive --format=pax --blocking-factor=1 -C source .");
  const std::filesystem::path path = directory_.get_path() / "archive";
  // The end-of-archive marker has two records, of which the first suffices.
  for (size_t size = file_size(path) - 2 * kRecordSize + kRecordSize / 2; size > 0;) {
    size -= kRecordSize / 2;
    resize_file(path, size);
    ASSERT_ERRNO(describe_archive(), EBADMSG) << size << " bytes";
  }
}

// The padding puts the trailer far beyond the end-of-archive marker.
TEST_F(ImageStreamTest, CompressedStreamWithAWrongOrMissingTrailerIsRefused) {
  run_script("mkdir source; seq 300 >source/file; tar -cf plain -b 4096 -C source .");
  const std::filesystem::path path = directory_.get_path() / "archive";
  for (const char* compressor : {"gzip", "xz -0"}) {
    run_script(fmt::format("head -c 700 plain | {0} >archive; tail -c +701 plain | {0} >>archive",
                           compressor));
    ASSERT_OK(describe_archive()) << compressor;
    std::string bytes = read_file(path);
    write_file(path, bytes.substr(0, bytes.size() - 4));
    EXPECT_ERRNO(describe_archive(), EBADMSG) << compressor;
    bytes[bytes.size() - 6] ^= 1;  // In the CRC of gzip, and in the stream footer of xz.
    write_file(path, bytes);
    EXPECT_ERRNO(describe_archive(), EBADMSG) << compressor;
  }
}

TEST_F(ImageStreamTest, ErrorOfTheSinkEndsTheStream) {
  create_source_tree();
  size_t call_count = 0;
  EXPECT_ERRNO(stream_directory_image(directory_.get_path() / "source",
                                      [&](uint64_t, std::span<const std::byte>) -> Result<void> {
                                        ++call_count;
                                        return make_error(ENOSPC);
                                      }),
               ENOSPC);
  EXPECT_EQ(call_count, 1);
}

// A search of the directory for each entry would exceed the timeout of this test.
TEST(ArchiveTreeTest, AcceptsALargeDirectory) {
  constexpr uint32_t kFileCount = 500'000;
  ArchiveTree tree;
  for (uint32_t index = 0; index < kFileCount; ++index)
    REQUIRE(tree.add_inode(fmt::format("directory/{}", index), {.mode = S_IFREG}));
  EXPECT_EQ(REQUIRE(tree.make_plan()).get_inode(2).entries.size(), kFileCount);
}

}  // namespace
}  // namespace poolfs::test
