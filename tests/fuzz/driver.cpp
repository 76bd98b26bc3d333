// Connects a target to libFuzzer, and adds the target's seeds, one more mutator and a count of
// frames.
#include <fmt/core.h>

#include <fstream>

#include "core/base/random.hpp"
#include "fuzz/target.hpp"
#include "os/scratch_folder.hpp"

namespace {

std::size_t frames = 0;

}  // namespace

// NOLINTBEGIN(readability-identifier-naming): libFuzzer's names
extern "C" int LLVMFuzzerInitialize(int* count, char*** words) {
  static std::vector<char*> arguments{*words, *words + *count};
  const auto is_file = [](const char* word) { return std::filesystem::is_regular_file(word); };
  if (std::any_of(arguments.begin() + 1, arguments.end(), is_file)) return 0;  // a replay

  // New inputs go to the first folder named, so they are kept only if the caller names one.
  static const tidal::ScratchFolder folder;
  static std::string name = folder.path();
  std::size_t number = 0;
  for (const auto& seed : tidal::fuzz::seeds()) {
    std::ofstream{folder / std::to_string(++number)} << tidal::fuzz::text_of(seed);
  }
  arguments.push_back(name.data());
  // With tens of thousands of features, libFuzzer's default way of choosing takes 40% of the time.
  static std::string plain_choice = "-entropic=0";
  arguments.push_back(plain_choice.data());
  *count = static_cast<int>(arguments.size());
  *words = arguments.data();
  return std::atexit([] { fmt::print(stderr, "stat::frames: {}\n", frames); });
}

extern "C" std::size_t LLVMFuzzerMutate(std::byte* data, std::size_t size, std::size_t room);

// An overflow needs an entire word near a power of two, which mutating single bytes seldom
// produces.
extern "C" std::size_t LLVMFuzzerCustomMutator(std::byte* data, std::size_t size, std::size_t room,
                                               unsigned seed) {
  tidal::Random random{seed};
  std::uint64_t word = (std::uint64_t{1} << random.below(64)) - random.below(2);
  if (size < sizeof word || random.chance(0.75)) return LLVMFuzzerMutate(data, size, room);
  if (random.chance(0.5)) word = ~word;
  std::memcpy(data + random.below(size - sizeof word + 1), &word, sizeof word);
  return size;
}

extern "C" int LLVMFuzzerTestOneInput(const std::byte* data, std::size_t size) {
  frames += tidal::fuzz::try_input({data, size});
  return 0;
}
// NOLINTEND(readability-identifier-naming)
