// Libraries for the tests, and a turbine for them to control.
#pragma once

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <fstream>

#include "core/law/library_law.hpp"
#include "law/hosted_library.hpp"

namespace tidal::law {

namespace fs = std::filesystem;

inline const fs::path programs = TIDAL_BINARY_DIR;
inline const fs::path example_library = programs / "libexample-discon.so";
inline const fs::path example_settings = TIDAL_SOURCE_DIR "/examples/discon/settings.txt";
inline const fs::path quirky_library = programs / "tests/libquirky.so";
inline const HostOptions host_options{programs};

inline std::string text_in(const fs::path& path) {
  std::ostringstream text;
  text << std::ifstream{path}.rdbuf();
  return text.str();
}

struct InputFolder {
  InputFolder() {
    std::string name = fs::temp_directory_path() / "tidal-law-XXXXXX";
    path = mkdtemp(name.data());
  }
  InputFolder(const InputFolder&) = delete;
  InputFolder& operator=(const InputFolder&) = delete;
  ~InputFolder() { fs::remove_all(path); }

  [[nodiscard]] fs::path write(const std::string& name, const std::string& text) const {
    fs::create_directories((path / name).parent_path());
    std::ofstream{path / name} << text;
    return path / name;
  }

  // The input file that gives libraries/quirky.c this quirk.
  [[nodiscard]] fs::path with_quirk(const std::string& quirk) const {
    return write("settings.txt", text_in(example_settings) + "quirk " + quirk + '\n');
  }

  fs::path path;
};

struct HostedLaw {
  explicit HostedLaw(const LawFiles& files, const HostOptions& options = host_options)
      : library(files, options) {}

  HostedLibrary library;
  LibraryLaw law{library, host_options.cycle};
};

// The readings of a turbine near full load, which differ from step to step.
inline LawInput reading(int step) {
  return {.sensors = {2'300, 1'200'000 + step * 37 % 9'000, 5'000, 8'000, 480'000},
          .elapsed = 10ms};
}

// For a library that is a plain function. As most do, it puts blade 1's pitch in record 45.
inline void answer(std::span<DisconRecord> outputs, const DisconDemand& demand) {
  const auto pitch_of = [&](std::size_t blade) {
    return static_cast<float>((demand.pitch_deg + demand.blade_offsets_deg.at(blade)) *
                              rad_per_deg);
  };
  for (auto& [number, value] : outputs) {
    value = number == discon_output::contactor ? 1 : 0;
    if (number == discon_output::torque) value = static_cast<float>(demand.torque_nm);
    if (number == discon_output::pitch) value = pitch_of(0);
    if (number >= 42 && number <= 44) value = pitch_of(number - 42);
  }
}

inline std::vector<std::byte> checkpoint_of(const RunningLaw& law) {
  std::vector<std::byte> room(largest_checkpoint_bytes);
  room.resize(law.checkpoint(room).size());
  return room;
}

// Steps up to the first fault, and returns the last step.
inline LawStep run(RunningLaw& law, int from, int to) {
  LawStep step;
  for (; from < to && step.fault == LawFault::none; ++from) step = law.step(reading(from));
  return step;
}

inline void expect_same_steps(RunningLaw& one, RunningLaw& other, int from, int to) {
  for (int step = from; step < to; ++step) {
    const LawStep first = one.step(reading(step));
    const LawStep second = other.step(reading(step));
    ASSERT_EQ(first.fault, LawFault::none) << first.cause;
    ASSERT_FALSE(first.lost || second.lost);
    ASSERT_EQ(first.actuation, second.actuation) << "at step " << step;
    ASSERT_EQ(one.digest(), other.digest()) << "at step " << step;
  }
}

}  // namespace tidal::law
