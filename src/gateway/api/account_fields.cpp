#include "gateway/api/account_fields.hpp"

#include "gateway/json/names.hpp"

namespace tidal::gateway {
namespace {

constexpr std::size_t longest_body = 4'096;
constexpr std::size_t longest_name = 32;
constexpr std::size_t shortest_password = 12;
constexpr std::size_t longest_password = 200;

std::optional<std::string> take_text(Fields& fields, const char* field) {
  const std::optional<nlohmann::json> value = fields.take(field);
  if (!value) return std::nullopt;
  if (!value->is_string()) reject(field, "must be a string");
  return value->get<std::string>();
}

}  // namespace

Fields account_fields(const Call& call) {
  if (call.request.body.size() <= longest_body) return Fields{call.request.body};
  throw HttpError(HttpStatus::content_too_large,
                  fmt::format("this body may have {} bytes", longest_body));
}

bool is_account_name(std::string_view text) {
  return !text.empty() && text.size() <= longest_name && text[0] >= 'a' && text[0] <= 'z' &&
         text.find_first_not_of("abcdefghijklmnopqrstuvwxyz0123456789._-") == std::string::npos;
}

std::string take_name(Fields& fields) {
  std::string name = take_text(fields, "name").value_or("");
  if (is_account_name(name)) return name;
  reject("name", fmt::format("must be a small letter, and up to {} more or digits or ._-",
                             longest_name - 1));
}

std::string take_password(Fields& fields) {
  std::optional<std::string> password = take_text(fields, "password");
  if (!password) reject("password", "is missing");
  return std::move(*password);
}

std::optional<std::string> take_new_password(Fields& fields, const char* field) {
  std::optional<std::string> password = take_text(fields, field);
  if (password && (password->size() < shortest_password || password->size() > longest_password)) {
    reject(field, fmt::format("must have from {} to {} characters; a few words will do",
                              shortest_password, longest_password));
  }
  return password;
}

std::optional<Right> take_role(Fields& fields) {
  const std::optional<std::string> name = take_text(fields, "role");
  if (!name) return std::nullopt;
  const Right right = named(*name, Right::none);
  if (right == Right::none) reject("role", "must be viewer, operator or engineer");
  return right;
}

}  // namespace tidal::gateway
