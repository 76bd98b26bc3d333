// The flags that the operators' subcommands share.
#pragma once

#include <CLI/CLI.hpp>
#include <string>
#include <vector>

#include "gateway/terminal/terminal.hpp"

namespace tidal {

// Which gateways to ask, and how to print their answer.
class GatewayFlags {
 public:
  void add_to(CLI::App& command);
  [[nodiscard]] gateway::Terminal open() const { return {access(), output()}; }
  [[nodiscard]] gateway::Access access() const;
  [[nodiscard]] gateway::Access whereabouts() const;  // which may lack a token
  [[nodiscard]] gateway::Output output() const {
    return json_ ? gateway::Output::json : gateway::Output::text;
  }

 private:
  std::string dir_;
  std::vector<std::string> gateways_;
  std::string token_file_;
  std::string authority_;
  bool json_ = false;
};

// Those, and which turbines an order is for.
class OrderFlags {
 public:
  enum class Unnamed : std::uint8_t { is_an_error, means_all };

  void add_to(CLI::App& command, Unnamed unnamed);

  // For an order that could overwrite what someone else has set.
  void add_terms_to(CLI::App& command);

  [[nodiscard]] const GatewayFlags& gateways() const { return gateway_; }
  [[nodiscard]] const std::vector<TurbineId>& turbines() const { return turbines_; }  // none: all

  // As a gateway gives them.
  [[nodiscard]] Ratings ratings() const { return gateway_.open().summary().ratings; }

  // Exits with 1 unless the change is saved.
  void order(const Change& change) const;

 private:
  GatewayFlags gateway_;
  std::vector<TurbineId> turbines_;
  std::optional<std::uint64_t> seen_;
};

}  // namespace tidal
