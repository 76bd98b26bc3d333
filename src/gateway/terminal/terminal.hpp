// What an operator does from a terminal. Each action prints what came of it. It throws InputError
// for what the operator can correct, and std::runtime_error if no gateway answers.
#pragma once

#include <optional>
#include <vector>

#include "gateway/client/client.hpp"
#include "gateway/core/array_view.hpp"

namespace tidal::gateway {

enum class Output : std::uint8_t { text, json };

// Turns a gateway's answer into text.
using Page = std::string (*)(std::string_view json);

// For one segment of a path, or one value of a query.
std::string percent_encoded(std::string_view text);

// The body of a success. For anything else it throws, as above.
std::string body_of(Reply reply);

// From words like "power_ramp_kw_s=100".
Change tuning_from_words(const std::vector<std::string>& assignments);

class Terminal {
 public:
  Terminal(const Access& access, Output output) : client_(access), output_(output) {}

  void get(const std::string& path, Page page);
  void get_csv(const std::string& path);
  [[noreturn]] void watch(const std::string& path, Page page);
  void post(const std::string& path, std::string json, Page page);  // if it is safe to repeat
  void send(std::string method, const std::string& path, std::string json, Page page);

  Summary summary();

  // No turbines means all of them. These say whether it succeeded.
  bool order(std::vector<TurbineId> turbines, const Change& change, std::optional<Revision> seen);
  bool reform(TurbineId turbine, Version seen);
  bool play(std::string demo_fault_json);

 private:
  [[nodiscard]] std::string text_of(Reply reply, Page page) const;

  Client client_;
  Output output_;
};

}  // namespace tidal::gateway
