// What an operator does from a terminal. Each action prints what came of it. It throws InputError
// for what the operator can correct, and std::runtime_error if no gateway answers.
#pragma once

#include <optional>
#include <vector>

#include "gateway/client/client.hpp"

namespace tidal::gateway {

enum class Output : std::uint8_t { text, json };

class Terminal {
 public:
  Terminal(const Access& access, Output output) : client_(access), output_(output) {}

  // One turbine, or else the array.
  void show(std::optional<TurbineId> turbine);
  [[noreturn]] void watch(std::optional<TurbineId> turbine);

  // No turbines means all of them. These say whether it succeeded.
  bool order(std::vector<TurbineId> turbines, const Change& change);
  bool reform(TurbineId turbine, Version seen);
  bool play(std::string demo_fault_json);

 private:
  std::string page(std::optional<TurbineId> turbine);

  Client client_;
  Output output_;
};

}  // namespace tidal::gateway
