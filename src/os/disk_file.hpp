// A store's file on a real disk.
#pragma once

#include <filesystem>

#include "os/descriptor.hpp"
#include "os/lab_block.hpp"
#include "os/store.hpp"

namespace tidal::os {

// Claims a folder, made if need be, until the descriptor is closed. Throws InputError if another
// process has claimed it, or if it cannot be written to.
Descriptor lock_folder(const std::filesystem::path& folder);

// The same for one who must carry on with a broken disk: only another's claim is an error.
Descriptor lock_folder_if_there(const std::filesystem::path& folder);

// Throws InputError if the store in this folder has a foreign version. To start from it as from an
// empty disk would lose setpoints that are there.
void require_readable(const std::filesystem::path& folder,
                      std::optional<std::uint16_t> foreign_format);

// Nothing is created or synced before the first write, so a slow or full disk delays no start.
class DiskFile final : public File {
 public:
  // `lab` is null except in a drill.
  DiskFile(std::filesystem::path path, std::size_t size, LabPanel* lab = nullptr);

  bool read(std::size_t offset, std::span<std::byte> bytes) override;
  bool write(std::size_t offset, Bytes bytes) override;
  bool sync() override;

 private:
  bool prepare();
  [[nodiscard]] bool suffers(DiskFault fault) const;

  std::filesystem::path path_;
  std::size_t size_;
  LabPanel* lab_;
  Descriptor file_;
  bool prepared_ = false;
};

}  // namespace tidal::os
