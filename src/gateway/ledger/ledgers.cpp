#include "gateway/ledger/ledgers.hpp"

#include "gateway/core/key_book.hpp"

namespace tidal::gateway {
namespace {

constexpr std::string_view accounts_name = "accounts";
constexpr std::string_view audit_name = "audit";
constexpr std::string_view keys_name = "idempotency";

// A gateway whose wall clock is far ahead refuses every token, and somebody will see to it by then.
constexpr Retention accounts_retention{.grace = 7 * 24h};
constexpr Retention audit_retention{.most_bytes = std::int64_t{8} << 30U};
constexpr Retention keys_retention{.grace = key_lifetime};

// The ledgers share one courier, so a message begins with the name of its ledger.
LedgerSetup setup_of(std::string_view name, Retention retention,
                     const std::filesystem::path& folder, LedgerSetup setup) {
  setup.retention = retention;
  if (!folder.empty()) setup.file = (folder / name) += ".db";
  setup.courier = [name, shared = setup.courier](auto gateway, std::string message, auto replied) {
    shared(gateway, std::move(message.insert(0, name)), std::move(replied));
  };
  return setup;
}

}  // namespace

Ledgers::Ledgers(Loop& loop, const std::filesystem::path& folder, const LedgerSetup& common)
    : accounts_(loop, setup_of(accounts_name, accounts_retention, folder, common)),
      audit_(loop, setup_of(audit_name, audit_retention, folder, common)),
      keys_(loop, setup_of(keys_name, keys_retention, folder, common)) {}

std::array<Ledgers::Named, 3> Ledgers::all() {
  return {{{accounts_name, accounts_}, {audit_name, audit_}, {keys_name, keys_}}};
}

std::string Ledgers::answer(std::string_view message) {
  for (const auto& [name, ledger] : all()) {
    if (message.starts_with(name)) return ledger.answer(message.substr(name.size()));
  }
  return {};
}

}  // namespace tidal::gateway
