#include "turbine/run/stuck_file.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include <fstream>

#include "os/store.hpp"
#include "os/system.hpp"

namespace tidal {

bool replace_durably(const std::filesystem::path& file, std::string_view text) {
  const std::string draft = file.string() + ".draft";
  const os::Descriptor opened{
      ::open(draft.c_str(), O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC, 0644)};
  return ::write(opened.number(), text.data(), text.size()) == std::ssize(text) &&
         ::fdatasync(opened.number()) == 0 && ::rename(draft.c_str(), file.c_str()) == 0 &&
         os::sync_folder_and_path(file.parent_path());
}

StuckFile::StuckFile(const std::filesystem::path& data_folder, TurbineId turbine,
                     const SignalSet& signals)
    : file_(data_folder / fmt::format("stuck-inputs-{}", turbine)), signals_(signals) {}

StuckValues StuckFile::read() {
  std::ifstream text{file_};
  std::string name;
  for (std::int32_t counts = 0; text >> name >> counts;) {
    const auto input = std::ranges::find(signals_.inputs, name, &InputSignal::name);
    if (input != signals_.inputs.end()) kept_.at(input - signals_.inputs.begin()) = counts;
  }
  if (std::error_code unknown; !text.eof() && (exists(file_, unknown) || unknown)) {
    os::warn(fmt::format("cannot read {}: check that turbine's sensors before you restart it",
                         file_.string()));
  }
  return kept_;
}

void StuckFile::keep(const StuckValues& values) {
  if (values == kept_) return;
  if (write(values)) {
    kept_ = values;
    has_warned_ = false;
  } else if (!std::exchange(has_warned_, true)) {
    os::warn(fmt::format("cannot write {}, so a restart of the service may forget a stuck input",
                         file_.string()));
  }
}

bool StuckFile::write(const StuckValues& values) const {
  std::string text;
  for (std::size_t index = 0; const InputSignal& input : signals_.inputs) {
    if (const auto counts = values.at(index++)) text += fmt::format("{} {}\n", input.name, *counts);
  }
  return replace_durably(file_, text);
}

}  // namespace tidal
