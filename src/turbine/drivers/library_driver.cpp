#include "turbine/drivers/library_driver.hpp"

#include <dlfcn.h>
#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <filesystem>
#include <fstream>
#include <sstream>

#include "core/base/errors.hpp"
#include "turbine/drivers/tidal_driver.h"

namespace tidal {
namespace {

DeviceProblem problem_in(const char* message) {
  return message != nullptr ? DeviceProblem{message} : std::nullopt;
}

InputError lack_of(std::string_view name) {
  return InputError{fmt::format("lacks {}: define all that tidal_driver.h declares", name)};
}

ChannelRead channel_from(const TidalValue& given) {
  if (given.quality == TIDAL_NO_VALUE) {
    return {.problem = "the driver gave no value", .is_left_out = true};
  }
  constexpr double oldest_ms = 1e9;  // far beyond any limit, and still fits a Duration
  return {given.quality == TIDAL_GOOD ? given.value : NAN,
          std::isnan(given.age_ms) ? oldest_ms : std::clamp(given.age_ms, 0.0, oldest_ms)};
}

class LibraryDriver final : public Driver {
 public:
  LibraryDriver(DriverLibrary library, SignalSet signals)
      : library_(std::move(library)), signals_(std::move(signals)) {
    load();
    for (std::size_t channel = 0; channel < signals_.channels(); ++channel) {
      const InputSignal* input = signals_.input_at(channel);
      inputs_.push_back(
          {signals_.channel_name(channel).c_str(), input != nullptr ? input->unit.c_str() : ""});
    }
    for (const auto& output : signals_.outputs) {
      outputs_.push_back(declared(output));
      safe_.push_back({output.safe.value_or(0), 0, output.safe ? TIDAL_GOOD : TIDAL_NO_VALUE});
    }
    setup_ = {library_.settings.c_str(), static_cast<int>(inputs_.size()), inputs_.data(),
              static_cast<int>(outputs_.size()), outputs_.data()};
  }

  ~LibraryDriver() override {
    if (is_open_) close_(handle_);
  }

  DeviceProblem open() override {
    const char* message = is_open_ ? nullptr : open_(&setup_, &handle_);
    is_open_ = message == nullptr;
    if (is_open_) return std::nullopt;
    return fmt::format("the driver cannot open its device: {}", message);
  }

  std::vector<ChannelRead> read() override {
    std::vector<TidalValue> values(inputs_.size() + 1);
    const DeviceProblem problem = call(read_, values.data(), &values.back());
    std::vector<ChannelRead> reads;
    reads.reserve(values.size());
    for (const TidalValue& value : values) {
      reads.push_back(problem ? ChannelRead{.problem = *problem} : channel_from(value));
    }
    return reads;
  }

  DeviceProblem write(std::span<const double> outputs, WriteDeadline deadline) override {
    if (DeviceProblem problem = open()) return problem;
    if (std::chrono::steady_clock::now() >= deadline) return "the demand is too old to write";
    return call(write_, outputs.data());
  }

  // Each of these helps by itself, so a failure of the first does not hold back the second.
  DeviceProblem enter_safe_state() override {
    if (DeviceProblem problem = open()) return problem;
    DeviceProblem stopping = call(safe_state_);
    const DeviceProblem writing = call(write_safe_values_, safe_.data());
    return stopping ? stopping : writing;
  }

 private:
  template <typename Function, typename... Arguments>
  DeviceProblem call(Function function, Arguments... arguments) {
    if (DeviceProblem problem = open()) return problem;
    return problem_in(function(handle_, arguments...));
  }

  static TidalSignal declared(const SignalScale& signal) {
    return {signal.name.c_str(), signal.unit.c_str()};
  }

  // The library is never unloaded, since it may have started threads of its own.
  void load() {
    void* code = ::dlopen(library_.path.c_str(), RTLD_NOW | RTLD_LOCAL);
    if (code == nullptr) throw InputError{fmt::format("cannot be loaded: {}", ::dlerror())};
    const auto find = [&]<typename T>(T*& symbol, const char* name) {
      symbol = reinterpret_cast<T*>(::dlsym(code, name));
      if (symbol == nullptr) throw lack_of(name);
    };
    const int* version = nullptr;
    find(version, "tidal_driver_version");
    if (*version != TIDAL_DRIVER_VERSION) {
      throw InputError{fmt::format("is for version {} of tidal_driver.h: build it for version {}",
                                   *version, TIDAL_DRIVER_VERSION)};
    }
    find(open_, "tidal_driver_open");
    find(read_, "tidal_driver_read");
    find(write_, "tidal_driver_write");
    find(safe_state_, "tidal_driver_safe_state");
    find(write_safe_values_, "tidal_driver_write_safe_values");
    find(close_, "tidal_driver_close");
  }

  // The driver may keep pointers into these six.
  const DriverLibrary library_;
  const SignalSet signals_;
  std::vector<TidalSignal> inputs_;
  std::vector<TidalSignal> outputs_;
  std::vector<TidalValue> safe_;
  TidalSetup setup_{};

  decltype(&tidal_driver_open) open_ = nullptr;
  decltype(&tidal_driver_read) read_ = nullptr;
  decltype(&tidal_driver_write) write_ = nullptr;
  decltype(&tidal_driver_safe_state) safe_state_ = nullptr;
  decltype(&tidal_driver_write_safe_values) write_safe_values_ = nullptr;
  decltype(&tidal_driver_close) close_ = nullptr;
  void* handle_ = nullptr;
  bool is_open_ = false;
};

}  // namespace

std::unique_ptr<Driver> load_driver(const DriverLibrary& library, const SignalSet& signals) {
  return std::make_unique<LibraryDriver>(library, signals);
}

// A shared library holds the name of each function that it exports.
void refuse_outdated_driver(const DriverLibrary& library) {
  std::error_code absent;
  std::ostringstream code;
  if (std::filesystem::is_regular_file(library.path, absent))
    code << std::ifstream{library.path}.rdbuf();
  const std::string text = code.str();
  const auto names = [&](std::string_view name) {
    return text.find(name) != std::string_view::npos;
  };
  constexpr std::string_view required = "tidal_driver_write_safe_values";
  if (names("tidal_driver_safe_state") && !names(required)) throw lack_of(required);
}

}  // namespace tidal
