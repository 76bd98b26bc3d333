// The commands for maintenance locks: lock, unlock, locks and confirm-locks.
#include <fmt/format.h>

#include <map>
#include <set>

#include "apps/cli/commands.hpp"
#include "apps/cli/gateway_flags.hpp"
#include "apps/cli/status_pages.hpp"
#include "client/lock_order.hpp"
#include "client/terminal.hpp"
#include "gateway/accounts/credentials.hpp"
#include "gateway/http/messages.hpp"
#include "gateway/monitoring/status.hpp"
#include "gateway/orders/json.hpp"

namespace tidal {
namespace {

using Json = nlohmann::json;

constexpr const char* isolation_notice =
    "A lock does not replace physical isolation: isolate the turbine before anyone works on it.";

struct LockFlags {
  OrderFlags order;
  std::optional<std::string> reason;
  std::optional<std::string> holder;
  std::vector<unsigned> without_gateways;
  std::optional<std::string> keep;
};

std::string lock_result_line(const gateway::TurbineResult& one, const std::string& turbine,
                             const std::string& holder, bool is_locking, bool is_confirmed) {
  if (one.outcome != RequestOutcome::saved) {
    return fmt::format("{}: {}", name_of(one.outcome), explain(one));
  }
  if (is_locking) {
    return fmt::format("locked by {}; {}", holder,
                       is_confirmed ? "the turbine has confirmed it" : "NOT CONFIRMED");
  }
  const std::string hint =
      fmt::format("it stays stopped until `tidal set --turbine {} --run`", turbine);
  return fmt::format("the lock of {} is removed{}; {}", holder,
                     is_confirmed ? "" : ", though the turbine has yet to confirm that",
                     one.detail.empty() ? pasteable(hint) : one.detail);
}

// These go to standard error, so that they are seen with --json too.
void warn_about_lock(const Json& answer, const SiteNames& names) {
  for (const Json& entry : answer.at("results")) {
    if (entry.value("confirmed", false)) continue;
    const char* warning = entry.contains("confirmed")
                              ? "has not confirmed the lock, and may not have stopped"
                              : "is not known to be locked, and may run";
    fmt::print(stderr, "Warning: turbine {} {}.\n", names.turbine(entry.at("turbine")), warning);
  }
  if (answer.contains("record") && answer["record"].at("outcome") != "saved") {
    fmt::print(stderr, "Warning: who and why are not on two gateways' disks yet.\n");
  }
}

// An unlock that is held up on its way must not remove a later lock, and its arrival would not show
// that.
Json with_known_stops(Json body, gateway::Client& client, std::span<const TurbineId> turbines) {
  const Json known = Json::parse(body_of(client.get("/api/v1/cycles"))).at("known_stops");
  for (const TurbineId turbine : turbines) {
    body["known_stops"].push_back(turbine < known.size() ? known[turbine] : Json("0:0"));
  }
  return body;
}

std::string text_of(const Json& body) {
  return body.dump(-1, ' ', false, Json::error_handler_t::replace);
}

// A proxy may hold a lock's first copy until after its repeat and its unlock. If the cycle is not
// known, the lock goes without a last one.
std::optional<Cycle> last_cycle_for_lock(gateway::Client& client, TurbineId turbine) {
  constexpr Duration longest_way = 5s;
  const auto cycles = gateway::cycles_from(client.get("/api/v1/cycles").body);
  if (!cycles || turbine >= cycles->by_turbine.size() || cycles->by_turbine[turbine] == Cycle{}) {
    return std::nullopt;
  }
  return cycles->by_turbine[turbine] + longest_way / cycles->length;
}

// A growth may have added turbines, and started them, since "all" was listed.
void require_none_added(const OrderFlags& flags, gateway::Client& client,
                        const std::vector<TurbineId>& listed) {
  const auto added = flags.added_since(listed, client);
  if (!added) throw std::runtime_error(OrderFlags::additions_are_unknown);
  if (added->empty()) return;
  throw std::runtime_error(
      fmt::format("turbines {} were added meanwhile, and are NOT locked; give the command again",
                  selection_text(*added, {})));
}

// Exits with 1 unless it is saved.
void send_lock_order(const LockFlags& flags, bool is_locking) {
  gateway::Client client = flags.order.connect();
  const std::vector<TurbineId> turbines = flags.order.turbines(client);
  Json body{{"turbines", turbines}};
  if (flags.reason) body["reason"] = *flags.reason;
  if (flags.holder) body["holder"] = *flags.holder;
  std::vector<TurbineId> unsaved = turbines;
  const auto post_lock = [&](const std::string& path, bool chooses_anew) {
    if (chooses_anew) client.prefer_best_informed(unsaved);
    gateway::Reply answer = client.post_in_turn(path, text_of(body), [&](const auto& reply) {
      const bool may_apply_late =
          path == gateway::last_copy_path && (reply.may_have_been_read || leaves_open(reply));
      return may_apply_late || gateway::result_from(reply.body).has_value();
    });
    answer.may_have_been_read |= leaves_open(answer) && !gateway::result_from(answer.body);
    const gateway::Result told = gateway::result_from(answer.body).value_or(gateway::Result{});
    for (const gateway::TurbineResult& one : told.turbines) {
      if (one.outcome == RequestOutcome::saved) std::erase(unsaved, one.turbine);
    }
    return answer;
  };
  client.prefer_best_informed(turbines);
  const gateway::Reply reply =
      is_locking ? gateway::send_lock(post_lock, last_cycle_for_lock(client, turbines.at(0)))
                 : client.send("POST", "/api/v1/unlock",
                               text_of(with_known_stops(body, client, turbines)));
  const std::optional<gateway::Result> result = gateway::result_from(reply.body);
  if (!result) throw InputError(body_of(reply));

  const Json answer = Json::parse(reply.body);
  const SiteNames names = flags.order.names(client);
  std::string text;
  for (std::size_t position = 0; const gateway::TurbineResult& one : result->turbines) {
    const bool is_confirmed = answer.at("results").at(position++).value("confirmed", false);
    const std::string turbine = names.turbine(one.turbine);
    text +=
        fmt::format("turbine {}: {}\n", turbine,
                    lock_result_line(one, turbine, answer.at("holder"), is_locking, is_confirmed));
  }
  if (is_locking && result->count(RequestOutcome::saved) > 0) {
    if (answer.at("holder") == gateway::site_token_name) {
      text += pasteable(
          "All who use the site token share this lock; `tidal login NAME` to hold your own.\n");
    }
    text += fmt::format("{}\n", isolation_notice);
  }
  if (!is_locking && !result->succeeded() && result->count(gateway::Reason::not_locked) > 0 &&
      !flags.holder) {
    text += "An engineer can remove another's lock with --holder NAME --reason TEXT.\n";
  }
  fmt::print("{}", flags.order.json() ? reply.body + '\n' : text);
  (void)std::fflush(stdout);
  if (is_locking) warn_about_lock(answer, names);
  fail_unless(result->succeeded());
  if (is_locking) require_none_added(flags.order, client, turbines);
}

void add_lock_command(CLI::App& app) {
  const auto flags = std::make_shared<LockFlags>();
  CLI::App* command =
      app.add_subcommand("lock", "Stop a turbine for maintenance, so that nothing starts it");
  command->add_option("--reason", flags->reason, "What work the lock is for")
      ->type_name("TEXT")
      ->required();
  command->add_option("--holder", flags->holder, "As an engineer, lock in another's name")
      ->type_name("NAME");
  command->footer(fmt::format(
      "Example: tidal lock --turbine A07 --reason \"gearbox oil change\"\n\n{}", isolation_notice));
  flags->order.add_with_turbines_to(*command, OrderFlags::NoTurbine::is_an_error);
  command->callback([flags] { send_lock_order(*flags, /*is_locking=*/true); });
}

void add_unlock_command(CLI::App& app) {
  const auto flags = std::make_shared<LockFlags>();
  CLI::App* command = app.add_subcommand("unlock", "Remove your lock; this starts nothing");
  command->add_option("--reason", flags->reason, "Why; needed to remove another's lock")
      ->type_name("TEXT");
  command->add_option("--holder", flags->holder, "As an engineer, remove this person's lock")
      ->type_name("NAME");
  command->footer("Example: tidal unlock --turbine A07");
  flags->order.add_with_turbines_to(*command, OrderFlags::NoTurbine::is_an_error);
  command->callback([flags] { send_lock_order(*flags, /*is_locking=*/false); });
}

std::string locks_page(std::string_view json, const SiteNames& names) {
  const Json answer = Json::parse(json);
  const Json& locks = answer.at("locks");
  const auto unknown = answer.value("unknown", std::vector<TurbineId>{});
  if (locks.empty() && unknown.empty()) return "No turbine is locked.\n";
  std::string text;
  for (const Json& lock : locks) {
    text += fmt::format("turbine {}: {}\n", names.turbine(lock.at("turbine")), lock_text(lock));
  }
  for (const Json& lock : answer.value("last_known_locks", Json::array())) {
    text += fmt::format("turbine {}: when last heard, {}\n", names.turbine(lock.at("turbine")),
                        lock_text(lock));
  }
  if (!unknown.empty()) {
    text += fmt::format("This gateway cannot tell whether turbines {} have other locks.\n",
                        selection_text(unknown, names.turbines));
  }
  return text + isolation_notice + '\n';
}

void add_locks_command(CLI::App& app) {
  const auto flags = std::make_shared<GatewayFlags>();
  CLI::App* command = app.add_subcommand("locks", "List the maintenance locks: who, why and when");
  flags->add_to(*command);
  command->footer("Example: tidal locks\n\nExits with 1 if a turbine's locks are not known.");
  command->callback([flags] {
    const std::string body = body_of(flags->connect().get("/api/v1/locks"));
    fmt::print("{}", flags->render(body, flags->with_names(locks_page)));
    fail_unless(Json::parse(body).value("unknown", Json::array()).empty());
  });
}

using Differences = std::map<TurbineId, Json>;

Differences differences_in(const Json& answer) {
  Differences found;
  for (const Json& each : answer.value("differences", Json::array()))
    found[each.at("turbine")] = each;
  return found;
}

// Like "the law storm_control, cut_out_mm_s=2000".
std::string side_text(const Json& side) {
  std::vector<std::string> parts;
  if (side.contains("law")) parts.push_back("the law " + side.at("law").get<std::string>());
  const Json parameters = side.value("parameters", Json::object());
  for (const auto& each : parameters.items())
    parts.push_back(each.key() + '=' + each.value().dump());
  return fmt::format("{}", fmt::join(parts, ", "));
}

std::string advice_on_waiting(const Json& answer, const SiteNames& names) {
  std::string text;
  for (const Json& each : answer.at("differences")) {
    text += fmt::format(
        "turbine {} differs from what was witnessed\n  present:   {}\n  witnessed: {}\n",
        names.turbine(each.at("turbine")), side_text(each.at("present")),
        side_text(each.at("witnessed")));
  }
  if (!text.empty()) {
    return text +
           "Either may be the later, or the turbine cannot take the witnessed. Repeat with\n"
           "--choose present or --choose witnessed.\n";
  }
  if (answer.at("unknown").empty()) return text;
  for (const int awaited : answer.value("awaits_gateways", Json::array())) {
    text += fmt::format(
        "gateway {0} has not vouched; if it is away, bring it back; if it stays away or has lost "
        "what it witnessed, check your permits and add --without-gateway {0}\n",
        awaited);
  }
  return text;
}

void merge_confirmed(Json& answer, const Json& more) {
  for (const char* field : {"confirmed", "without_gateways"}) {
    auto numbers = answer.value(field, std::set<TurbineId>{});
    numbers.merge(more.value(field, std::set<TurbineId>{}));
    answer[field] = numbers;
  }
  std::set<TurbineId> unknown = answer.at("unknown");
  for (const TurbineId turbine : more.at("confirmed")) unknown.erase(turbine);
  for (const TurbineId turbine : more.at("not_awaiting")) {
    if (unknown.erase(turbine) > 0) answer["confirmed"].push_back(turbine);
  }
  std::sort(answer["confirmed"].begin(), answer["confirmed"].end());
  answer["unknown"] = unknown;
  answer["awaits_gateways"] = more.value("awaits_gateways", Json::array());
}

// Each gateway has its own witness, so one that knows more than the first must be asked too. The
// generations are those of the first look, so an order that is delayed confirms no later cold
// start. Two gateways may have witnessed different values, so `witnessed` settles only the first
// difference at each turbine, which is the one that the command shows without it. `present` goes to
// every gateway, or one would change what is present before the next has asked.
Json send_confirmation(const LockFlags& flags, gateway::Client& client) {
  const Json rows = Json::parse(body_of(client.get(gateway::status_path))).at("turbines");
  const auto post = [&](gateway::Client& to, const std::vector<TurbineId>& turbines, bool chooses) {
    Json request{{"turbines", turbines}, {"reason", *flags.reason}};
    if (chooses) request["keep"] = *flags.keep;
    for (const TurbineId turbine : turbines) {
      request["if_generation"].push_back(
          turbine < rows.size() ? rows[turbine].value("generation", Json{}) : Json{});
    }
    if (!flags.without_gateways.empty()) request["without_gateways"] = flags.without_gateways;
    return to.send("POST", "/api/v1/confirm-locks", text_of(request));
  };
  const bool keeps_present = flags.keep == "present";
  Json answer = Json::parse(body_of(post(client, flags.order.turbines(client), keeps_present)));
  const auto differences_after = [&](const gateway::Reply& reply) {
    const Json more = Json::parse(reply.body, nullptr, false);
    if (!more.contains("confirmed")) {
      fmt::print(stderr, "A gateway has not confirmed: {}\n", gateway::detail_of(reply.body));
      return Differences{};
    }
    merge_confirmed(answer, more);
    return differences_in(more);
  };
  std::set<TurbineId> chosen;
  Differences open;
  const gateway::Access access = flags.order.access();
  for (const std::string& url : access.gateways) {
    if (answer.at("unknown").empty()) break;
    gateway::Client one{access.only(url)};
    const Json status = Json::parse(one.get(gateway::status_path).body, nullptr, false);
    std::vector<TurbineId> behind = answer.at("unknown");
    std::erase_if(behind, [&](TurbineId turbine) {
      return !status.contains(Json::json_pointer{fmt::format("/turbines/{}/behind", turbine)});
    });
    if (behind.empty()) continue;
    Differences found = differences_after(post(one, behind, keeps_present));
    std::erase_if(behind, [&](TurbineId turbine) {
      return !flags.keep || !found.contains(turbine) || !chosen.insert(turbine).second;
    });
    for (const TurbineId turbine : behind) found.erase(turbine);
    if (!behind.empty()) found.merge(differences_after(post(one, behind, /*chooses=*/true)));
    open.merge(found);
  }
  if (chosen.empty()) open.merge(differences_in(answer));
  answer["differences"] = Json::array();
  for (const TurbineId turbine : answer.at("unknown")) {
    if (open.contains(turbine)) answer["differences"].push_back(open.at(turbine));
  }
  return answer;
}

void confirm_locks(const LockFlags& flags) {
  gateway::Client client = flags.order.connect();
  const Json answer = send_confirmation(flags, client);
  const SiteNames names = flags.order.names(client);
  std::string text;
  for (const auto& [field, words] :
       {std::pair{"confirmed", "confirmed; they follow their setpoints and locks"},
        {"not_awaiting", "were not waiting"},
        {"unknown", "still waiting, or not heard; `tidal status --turbine N` says for what"}}) {
    const std::vector<TurbineId> turbines = answer.at(field);
    if (turbines.empty()) continue;
    text += fmt::format("turbines {}: {}\n", selection_text(turbines, names.turbines), words);
  }
  for (const int left_out : answer.value("without_gateways", Json::array())) {
    text += fmt::format("gateway {} is left out; if it knows more, it stops them when it is back\n",
                        left_out);
  }
  text += advice_on_waiting(answer, names);
  fmt::print("{}", flags.order.json() ? answer.dump() + '\n' : text);
  fail_unless(answer.at("unknown").empty());
}

void add_confirm_command(CLI::App& app) {
  const auto flags = std::make_shared<LockFlags>();
  CLI::App* command = app.add_subcommand(
      "confirm-locks", "Let held turbines start, after old disks or though a gateway is away");
  command->add_option("--reason", flags->reason, "How you know that nobody is at work on them")
      ->type_name("TEXT")
      ->required();
  command
      ->add_option("--without-gateway", flags->without_gateways,
                   "Leave out this gateway, which is away")
      ->check(CLI::Range(0U, unsigned{limits::gateways - 1}))
      ->type_name("N");
  command
      ->add_option("--choose", flags->keep, "Which law and parameters to keep, where they differ")
      ->check(CLI::IsMember({"witnessed", "present"}))
      ->type_name("WHICH");
  command->footer(
      "Example: tidal confirm-locks --all --reason \"permits checked; nobody is out\"\n\n"
      "For engineers. Where a unit has lost saved orders, this takes the witnessed ones again, in\n"
      "your name. The other turbines may start at once. A lock that only a gateway which you "
      "leave\n"
      "out knows of stops its turbine only when that is back, so check your permits first. A "
      "gateway\n"
      "that has restarted alone takes only the site token.");
  flags->order.add_with_turbines_to(*command, OrderFlags::NoTurbine::is_an_error);
  command->callback([flags] { confirm_locks(*flags); });
}

}  // namespace

void add_lock_commands(CLI::App& app) {
  add_lock_command(app);
  add_unlock_command(app);
  add_locks_command(app);
  add_confirm_command(app);
}

}  // namespace tidal
