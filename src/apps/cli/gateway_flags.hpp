// What every command that calls a gateway needs: which gateways to ask, with whose token, and
// whether to print the answer as it came or as a page of text.
//
// Whatever here makes a call throws as `gateway::body_of` does.
#pragma once

#include <CLI/CLI.hpp>
#include <string>
#include <vector>

#include "apps/cli/selection.hpp"
#include "client/client.hpp"
#include "client/names.hpp"

namespace tidal {

// For a ledger's receipt whose outcome is `unknown`.
inline constexpr const char* unrecorded_notice =
    "In force, but a power cut could lose its audit entry; check the gateways' disks.\n";

// Turns a gateway's JSON into text for a terminal.
using TextPage = std::function<std::string(std::string_view json)>;
using NamedPage = std::string (*)(std::string_view json, const SiteNames& names);

// For one segment of a path, or one value of a query.
std::string percent_encoded(std::string_view text);

// Where `tidal login` keeps its session. While that file exists, commands for the same gateways
// are given in the name of the person who logged in.
std::filesystem::path session_file();
std::optional<gateway::Access> saved_session();

class GatewayFlags {
 public:
  void add_to(CLI::App& command);

  [[nodiscard]] std::filesystem::path folder() const { return dir_.empty() ? "run" : dir_; }
  [[nodiscard]] std::optional<std::filesystem::path> access_file() const;  // if one is used
  [[nodiscard]] gateway::Access addresses() const;                         // which may lack a token
  [[nodiscard]] gateway::Access access() const;
  [[nodiscard]] gateway::Client connect() const {
    return {access(), gateway::Client::BestInformed{}};
  }
  [[nodiscard]] bool json() const { return json_; }

  // The page, which asks the gateways for the names when it is first made.
  [[nodiscard]] TextPage with_names(NamedPage page) const;

  // The body as it is with --json, and otherwise as `page` shows it.
  [[nodiscard]] std::string render(const std::string& body, const TextPage& page) const;
  void print(gateway::Reply reply, const TextPage& page) const;
  void get_and_print(const std::string& path, const TextPage& page) const;

  // Both throw InputError for one that the array lacks. A lone number is left for the gateway to
  // refuse, which saves a call.
  [[nodiscard]] std::vector<TurbineId> turbines_in(const IdSelection& selection) const;
  [[nodiscard]] std::vector<HostId> hosts_in(const IdSelection& selection) const;

  // Prints the page at `path_of` each selected turbine, under its name if there are several.
  void print_for_each(const IdSelection& selection,
                      const std::function<std::string(TurbineId)>& path_of,
                      const TextPage& page) const;
  using Fetch = std::function<gateway::Reply(gateway::Client&, TurbineId)>;
  void print_for_each(const IdSelection& selection, const Fetch& fetch, const TextPage& page) const;

 private:
  std::string dir_;
  std::vector<std::string> gateways_;
  std::string token_file_;
  std::string authority_;
  bool json_ = false;
};

// Those flags, and which turbines an order is for.
struct OrderFlags : GatewayFlags {
  enum class NoTurbine : std::uint8_t { is_an_error, means_all };

  IdSelection named_turbines;  // none means all

  void add_with_turbines_to(CLI::App& command, NoTurbine no_turbine);

  // Those that were named, or else all in service. Throws InputError if one does not exist.
  [[nodiscard]] std::vector<TurbineId> turbines(gateway::Client& client) const;

  // Those that a growth has added to "all" since `listed` was taken, or nothing if no gateway says.
  // An order is saved by now, so show its outcome, and then fail with `additions_are_unknown`.
  [[nodiscard]] std::optional<std::vector<TurbineId>> added_since(
      const std::vector<TurbineId>& listed, gateway::Client& client) const;
  static constexpr const char* additions_are_unknown =
      "no gateway listed the turbines again, so it is unknown whether any were added meanwhile and "
      "still run; give the command again";

  // What to call turbines in the answer. One who types numbers reads numbers.
  [[nodiscard]] SiteNames names(gateway::Client& client) const;
};

}  // namespace tidal
