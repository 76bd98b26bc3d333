// All the bytes that make one law: a library, the input files that it reads, and the system's
// libraries that it uses, such as libm. Those are included because they compute part of its results
// and hold part of its state. So a host's own copies can be updated while the law runs.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "os/system.hpp"

namespace tidal::law {

struct LawFile {
  std::string name;
  Hash hash{};
  os::Descriptor content;
};

// Each file is copied into sealed memory and then hashed, so what runs is exactly what was hashed,
// whatever happens to the files meanwhile or afterwards.
//
// Every method that reads or writes a file throws an InputError if it cannot.
class LawFiles {
 public:
  // `input` is the file whose name the library is given.
  LawFiles(const std::filesystem::path& library, const std::filesystem::path& input);

  // Reads what `save` wrote, and checks every byte.
  explicit LawFiles(const std::filesystem::path& saved);
  void save(const std::filesystem::path& folder) const;

  // Adds a file that the library has asked for, if that is in the first input's folder or below it.
  // Both return whether they added one.
  bool add(const std::string& name);
  // The library could name any path as one, so this takes nothing but compiled code.
  bool add_system_library(const std::filesystem::path& path);

  // Covers every file's bytes, and the inputs' names. The library's name and the files' folder make
  // no difference.
  [[nodiscard]] Hash fingerprint() const;

  [[nodiscard]] const LawFile& library() const { return library_; }
  [[nodiscard]] const std::vector<LawFile>& inputs() const { return inputs_; }
  [[nodiscard]] const std::vector<LawFile>& system_libraries() const { return system_libraries_; }

 private:
  void for_each_file(const auto& visit) const;
  [[nodiscard]] std::string manifest() const;

  std::filesystem::path folder_;
  LawFile library_;
  std::vector<LawFile> inputs_;
  std::vector<LawFile> system_libraries_;
};

// The fingerprint that a saved law claims to have, or zero. It reads only the list of files.
Hash claimed_fingerprint(const std::filesystem::path& saved);

// A saved law that was only copied here could come back from a power cut as empty files.
[[nodiscard]] bool sync_saved(const std::filesystem::path& saved);

std::string hex_of(Hash hash);

}  // namespace tidal::law
