#include "law/files.hpp"

#include <elf.h>
#include <fcntl.h>
#include <sys/mman.h>
#include <sys/sendfile.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <cinttypes>

#include "core/base/errors.hpp"
#include "core/control/installed_law.hpp"
#include "law/file_reading.hpp"
#include "os/store.hpp"

namespace tidal::law {
namespace {

namespace fs = std::filesystem;

// Raise this with any change to what a library is given, to the limits around it, or to the host's
// layout or heap. Builds that differ in it cannot replicate a library together.
constexpr int host_version = 1;

constexpr off_t largest_file_bytes = off_t{256} << 20;
constexpr std::size_t most_inputs = 64;
constexpr std::size_t longest_label = 249;  // that the kernel takes for a file in memory

// A saved law's layout. Each line of the manifest is a file's hash, a space and its path.
constexpr const char* manifest_name = "manifest";
constexpr std::string_view library_name = "library.so";
constexpr std::string_view inputs_prefix = "inputs/";
constexpr std::string_view system_prefix = "system/";
constexpr std::size_t hash_digits = 16;

os::Descriptor open_to_read(const fs::path& path) {
  os::Descriptor file{open(path.c_str(), O_RDONLY | O_CLOEXEC | O_NONBLOCK)};
  struct stat status {};
  if (!file.is_open() || fstat(file.number(), &status) != 0) {
    os::fail_to("read " + path.string(), "check its name and its permissions");
  }
  if (!S_ISREG(status.st_mode)) throw InputError("cannot read " + path.string() + ": not a file");
  if (status.st_size > largest_file_bytes) {
    throw InputError(path.string() + " is too large: a law's file may have 256 MiB");
  }
  return file;
}

bool copy_all(const os::Descriptor& from, const os::Descriptor& to) {
  for (off_t at = 0, size = size_of(from); at < size;) {
    if (sendfile(to.number(), from.number(), &at, size - at) <= 0) return false;
  }
  return true;
}

LawFile seal(const fs::path& path, const std::string& name) {
  const os::Descriptor file = open_to_read(path);
  std::string label = path;  // for /proc, and for profilers
  label.erase(0, label.size() - std::min(label.size(), longest_label));
  os::Descriptor copy{memfd_create(label.c_str(), MFD_CLOEXEC | MFD_ALLOW_SEALING)};
  if (!copy_all(file, copy) ||
      fcntl(copy.number(), F_ADD_SEALS, F_SEAL_SHRINK | F_SEAL_GROW | F_SEAL_WRITE) != 0) {
    os::fail_to("copy " + path.string() + " into memory", os::raise_limits);
  }
  const Hash hash = hash_of_file(copy, name);
  return {name, hash, std::move(copy)};
}

void write_anew(const fs::path& path, const auto& fill) {
  std::error_code ignored;
  fs::create_directories(path.parent_path(), ignored);
  fs::remove(path, ignored);
  const os::Descriptor file{open(path.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0444)};
  if (!file.is_open() || !fill(file)) {
    os::fail_to("write " + path.string(), "check the folder's permissions and the disk");
  }
}

std::string manifest_in(const fs::path& saved) {
  std::string text;
  const fs::path path = saved / manifest_name;
  read_through(open_to_read(path), path, [&](std::string_view piece) { text += piece; });
  return text;
}

// Each is a hash, a space and a name.
std::vector<std::string_view> lines_of(std::string_view manifest) {
  std::vector<std::string_view> lines;
  while (manifest.size() > hash_digits) {
    lines.push_back(manifest.substr(0, manifest.find('\n', hash_digits + 1)));
    manifest.remove_prefix(std::min(lines.back().size() + 1, manifest.size()));
  }
  return lines;
}

Hash fingerprint_from(std::string_view manifest) {
  return hash_of(std::array{hash_of(host_version), hash_of(law_version), hash_of_text(manifest)});
}

bool has(const std::vector<LawFile>& files, const std::string& name) {
  return std::ranges::find(files, name, &LawFile::name) != files.end();
}

}  // namespace

LawFiles::LawFiles(const fs::path& library, const fs::path& input)
    : folder_(fs::absolute(input).parent_path()), library_(seal(library, library.filename())) {
  inputs_.push_back(seal(input, input.filename()));
}

void LawFiles::for_each_file(const auto& visit) const {
  visit(std::string{library_name}, library_);
  for (const LawFile& each : inputs_) visit(std::string{inputs_prefix} + each.name, each);
  for (const LawFile& each : system_libraries_) visit(std::string{system_prefix} + each.name, each);
}

LawFiles::LawFiles(const fs::path& saved) : folder_(saved / inputs_prefix) {
  const auto damage_to = [](const fs::path& path) {
    return InputError(path.string() + " has changed since it was installed; install the law again");
  };
  const std::string listed = manifest_in(saved);
  for (const std::string_view line : lines_of(listed)) {
    const std::string_view name = line.substr(hash_digits + 1);
    const fs::path path = (saved / name).lexically_normal();
    LawFile file = seal(path, std::string{name.substr(name.find('/') + 1)});
    if (!line.starts_with(hex_of(file.hash))) throw damage_to(path);
    if (name == library_name) {
      library_ = std::move(file);
    } else {
      (name.starts_with(inputs_prefix) ? inputs_ : system_libraries_).push_back(std::move(file));
    }
  }
  if (inputs_.empty() || manifest() != listed) throw damage_to(saved / manifest_name);
}

void LawFiles::save(const fs::path& folder) const {
  for_each_file([&](const std::string& name, const LawFile& file) {
    write_anew((folder / name).lexically_normal(),
               [&](const os::Descriptor& to) { return copy_all(file.content, to); });
  });
  write_anew(folder / manifest_name, [text = manifest()](const os::Descriptor& to) {
    return write(to.number(), text.data(), text.size()) == std::ssize(text);
  });
}

bool LawFiles::add(const std::string& name) {
  const fs::path path = fs::path{name}.lexically_normal();
  std::error_code error;
  if (path.empty() || path.is_absolute() || *path.begin() == ".." ||
      !fs::is_regular_file(folder_ / path, error) || has(inputs_, name)) {
    return false;
  }
  if (inputs_.size() == most_inputs) {
    throw InputError(library_.name + " reads more than " + std::to_string(most_inputs) + " files");
  }
  inputs_.push_back(seal(folder_ / path, name));
  return true;
}

bool LawFiles::add_system_library(const fs::path& path) {
  std::array<char, SELFMAG> magic{};
  const os::Descriptor file{open(path.c_str(), O_RDONLY | O_CLOEXEC | O_NONBLOCK)};
  if (has(system_libraries_, path.filename()) ||
      pread(file.number(), magic.data(), SELFMAG, 0) != SELFMAG ||
      std::string_view{magic.data(), SELFMAG} != ELFMAG) {
    return false;
  }
  system_libraries_.push_back(seal(path, path.filename()));
  return true;
}

std::string LawFiles::manifest() const {
  std::string text;
  for_each_file([&](const std::string& name, const LawFile& file) {
    text += hex_of(file.hash) + ' ' + name + '\n';
  });
  return text;
}

Hash LawFiles::fingerprint() const { return fingerprint_from(manifest()); }

Hash claimed_fingerprint(const fs::path& saved) try {
  const std::string manifest = manifest_in(saved);
  return manifest.empty() ? Hash{} : fingerprint_from(manifest);
} catch (const InputError&) {
  return {};
}

bool sync_saved(const fs::path& saved) try {
  const std::string listed = manifest_in(saved);
  const auto sync = [&](std::string_view line) {
    return os::sync_file_and_path((saved / line.substr(hash_digits + 1)).lexically_normal());
  };
  return std::ranges::all_of(lines_of(listed), sync) &&
         os::sync_file_and_path(saved / manifest_name);
} catch (const InputError&) {
  return false;
}

// By snprintf, because a controller links no formatting library.
std::string hex_of(Hash hash) {
  std::array<char, hash_digits + 1> text{};
  (void)std::snprintf(text.data(), text.size(), "%016" PRIx64, static_cast<std::uint64_t>(hash));
  return text.data();
}

}  // namespace tidal::law
