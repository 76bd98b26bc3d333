#include "gateway/terminal/login.hpp"

#include <fmt/format.h>
#include <unistd.h>

#include <fstream>
#include <iostream>
#include <nlohmann/json.hpp>

#include "gateway/json/results.hpp"
#include "gateway/terminal/account_pages.hpp"
#include "os/supervisor/secrets.hpp"

namespace tidal::gateway {
namespace {

namespace fs = std::filesystem;
using Json = nlohmann::json;

constexpr const char* session_path = "/api/v1/session";

fs::path session_file() {
  const char* state = ::secure_getenv("XDG_STATE_HOME");
  const char* home = ::secure_getenv("HOME");
  const fs::path folder =
      state != nullptr ? fs::path{state} : fs::path{home != nullptr ? home : ""} / ".local/state";
  return folder / "tidal" / "session.json";
}

bool is_typed(const std::string& file) { return file.empty() && ::isatty(STDIN_FILENO) == 1; }

}  // namespace

std::optional<Access> saved_session() {
  std::error_code absent;
  if (!fs::exists(session_file(), absent)) return std::nullopt;
  return read_access(session_file());
}

void log_in(Access access, const std::string& name, const std::string& password, Output output) {
  access.token.clear();
  const Reply reply = Client{access}.send("POST", session_path,
                                          Json{{"name", name}, {"password", password}}.dump());
  if (HttpStatus{reply.status} == HttpStatus::unauthorized) throw InputError(detail_of(reply.body));
  Json answer = Json::parse(body_of(reply));

  Json session{{"gateways", access.gateways}, {"token", answer.at("token")}};
  if (!access.authority.empty()) session["authority"] = fs::absolute(access.authority);
  fs::create_directories(session_file().parent_path());
  os::write_private_file(session_file(), session.dump(2) + '\n');
  answer.erase("token");
  fmt::print("{}", output == Output::json ? answer.dump() + '\n' : identity_page(reply.body));
}

void log_out(Output output) {
  const std::optional<Access> session = saved_session();
  if (!session) throw InputError("nobody is logged in");
  fs::remove(session_file());
  const Reply reply = Client{*session}.send("DELETE", session_path);
  if (HttpStatus{reply.status} == HttpStatus::unauthorized) {
    return fmt::print("{}\n", output == Output::json ? "{}" : "The session had ended already.");
  }
  const std::string json = body_of(reply);
  fmt::print("{}", output == Output::json ? json + '\n' : "Logged out. " + receipt_page(json));
}

std::string read_password(const std::string& file, const char* prompt) {
  if (is_typed(file)) {
    const char* typed = ::getpass(prompt);
    return typed != nullptr ? typed : "";
  }
  std::ifstream opened{file};
  std::string password;
  if (std::getline(file.empty() ? std::cin : opened, password)) return password;
  throw InputError("cannot read a password from " + (file.empty() ? "the standard input" : file));
}

std::string read_new_password(const std::string& file) {
  std::string password = read_password(file, "New password: ");
  if (is_typed(file) && read_password(file, "Once more: ") != password) {
    throw InputError("the two differ; nothing was changed");
  }
  return password;
}

}  // namespace tidal::gateway
