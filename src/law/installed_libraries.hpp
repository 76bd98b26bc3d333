// The folder in which a site keeps its DISCON libraries. Each law has a subfolder of its name,
// which appears whole or not at all, and can be copied to another machine as it is.
//
// A library is code, so only someone who may write to that folder can install one. The HTTP
// interface just chooses among them.
#pragma once

#include <optional>

#include "law/files.hpp"

namespace tidal::law {

// It lies beside a site's config, and in the folder of `tidal up` or of a drill.
inline constexpr const char* laws_folder_name = "laws";

struct InstalledLibrary {
  std::string name;
  Hash fingerprint{};
  std::filesystem::path folder;

  // Throws an InputError unless they are exactly those of the fingerprint.
  [[nodiscard]] LawFiles files() const;
  [[nodiscard]] bool sync() const { return sync_saved(folder); }

  friend bool operator==(const InstalledLibrary&, const InstalledLibrary&) = default;
};

// In the order of their names. Empty if there is no such folder.
std::vector<InstalledLibrary> installed_libraries(const std::filesystem::path& laws);
std::optional<InstalledLibrary> find_library(const std::filesystem::path& laws, Hash fingerprint);
std::optional<InstalledLibrary> find_library(const std::filesystem::path& laws,
                                             std::string_view name);

// Of the law with this name, built in or installed.
std::optional<Hash> fingerprint_named(std::string_view name, const std::filesystem::path& laws);

// `files` come from `gather_files`. To install the same again mends any damage. Throws an
// InputError if the name is another law's, the law has another name, or there are too many.
InstalledLibrary install_library(const std::filesystem::path& laws, const std::string& name,
                                 const LawFiles& files);
void remove_library(const InstalledLibrary& library);

}  // namespace tidal::law
