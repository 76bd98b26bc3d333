// Every call to a gateway is answered once and in JSON, and none without the token sends a frame.
#include <fmt/core.h>

#include <nlohmann/json.hpp>
#include <regex>

#include "fuzz/insider.hpp"
#include "fuzz/target.hpp"
#include "gateway/manual_loop.hpp"
#include "gateway/server/api.hpp"

namespace tidal::fuzz {
namespace {

using namespace gateway;

constexpr std::string_view token = "secret";

constexpr std::array bodies{
    R"({"turbines":[0,2],"power_limit_w":250000,"speed_limit_urad_s":900000,"run":true})",
    R"({"turbines":"all","percent":62.5})",
    R"({"turbines":[0],"stop":9,"id":"00000000000000a1","expires_cycle":550,"first_attempt":true})",
    R"({"turbines":[0,1],"parameters":{"cut_in_mm_s":600},"if_revision":[1,0],"start_cycle":520})",
    R"({"formation":300,"revision":1})",
    R"({"name":"ada","role":"operator","password":"correct horse battery"})",
    R"({"name":"ada","password":"correct horse battery"})",
    R"({"name":"prometheus","role":"viewer","days":7})",
    R"({"life":7,"after":0,"through":1,"rows":[{"number":1,"tick":1,"utc_ms":1,)"
    R"("expires_utc_ms":2,"kind":"credential","body":"{\"hash\":\"ab\",\"lifetime_s\":9}"}]})",
};

struct Subject {
  Gateway core = Insider::running().gateway();
  LocalTime now = Insider::running().now();
  ManualLoop loop{now};
  Api api{core,
          loop,
          {.schedule = Rig::schedule(), .token = std::string{token}, .hash_cost = HashCost::least}};

  Subject() {
    core.take_finished();
    bool has_opened_its_ledger = false;
    loop.turn_until([&] {
      api.advance();
      api.handle({"GET", "/api/v1/gateways"}, [&](const HttpResponse& response) {
        has_opened_its_ledger = response.body->find("current") != std::string::npos;
      });
      return has_opened_its_ledger;
    });
  }
};

}  // namespace

// The pieces are the method, the target, the authorization and the body.
std::vector<Input> seeds() {
  std::vector<Input> inputs;
  const Subject subject;
  for (const Route& route : subject.api.routes()) {
    const char* any = route.path.ends_with("{ledger}") ? "accounts" : "0";
    const std::string target = std::regex_replace(route.path, std::regex{R"(\{\w+\})"}, any);
    const std::string bearer = fmt::format("Bearer {}", token);
    for (const std::string_view body : bodies) {
      Input& input = inputs.emplace_back();
      for (const auto piece : std::array<std::string_view, 4>{route.method, target, bearer, body}) {
        append_piece(input, input_of(piece));
      }
    }
  }
  return inputs;
}

std::size_t try_input(Bytes input) {
  std::vector<Bytes> pieces = pieces_of(input);
  pieces.resize(4);
  const auto text = [&](std::size_t piece) { return std::string{text_of(pieces[piece])}; };
  const HttpRequest request{text(0), text(1), {{"Authorization", text(2)}}, text(3)};

  // The gateway's databases and threads are slow to set up, so it is reused until a call may have
  // changed it.
  static std::optional<Subject> kept;
  Subject& subject = kept ? *kept : kept.emplace();
  int answers = 0;
  bool is_problem = false;
  subject.api.handle(request, [&](const HttpResponse& response) {
    ++answers;
    is_problem = response.status >= HttpStatus::bad_request;
    ensure(!is_problem || nlohmann::json::accept(*response.body), "a problem is no JSON");
  });
  const bool changed_nothing = answers == 1 && (is_problem || request.method == "GET");

  for (int step = 0; step < 6; ++step, subject.now += changed_nothing ? 0ms : 500ms) {
    subject.api.advance();
    subject.core.advance(subject.now);
    const bool may_send = !changed_nothing && text(2).ends_with(token);
    ensure(!subject.core.transmit(subject.now) || may_send, "a frame was sent without the right");
  }
  subject.loop.turn_until([&] {
    subject.api.advance();
    return answers > 0;
  });
  ensure(answers == 1, "a call was not answered exactly once");
  if (!changed_nothing) kept.reset();
  return 0;
}

}  // namespace tidal::fuzz
