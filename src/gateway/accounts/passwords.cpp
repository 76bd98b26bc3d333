#include "gateway/accounts/passwords.hpp"

#include <sodium.h>

#include <array>

#include "core/base/errors.hpp"

namespace tidal::gateway {
namespace {

constexpr std::size_t longest_queue = 64;  // a whole shift logging in at once

std::string hash_of(const std::string& password, HashCost cost) {
  std::array<char, crypto_pwhash_argon2id_STRBYTES> hash{};
  const bool is_full = cost == HashCost::full;
  if (::crypto_pwhash_argon2id_str(hash.data(), password.data(), password.size(),
                                   is_full ? crypto_pwhash_argon2id_OPSLIMIT_INTERACTIVE
                                           : crypto_pwhash_argon2id_OPSLIMIT_MIN,
                                   is_full ? crypto_pwhash_argon2id_MEMLIMIT_INTERACTIVE
                                           : crypto_pwhash_argon2id_MEMLIMIT_MIN) != 0) {
    throw std::runtime_error("the gateway has no memory to hash a password");
  }
  return hash.data();
}

}  // namespace

Passwords::Passwords(Loop& loop, HashCost cost) : cost_(cost), worker_(loop) {
  ensure(::sodium_init() >= 0, "there is no source of random numbers");
}

bool Passwords::is_busy() const { return worker_.backlog() >= longest_queue; }

void Passwords::hash(std::string password, std::function<void(const std::string&)> done,
                     Worker::Failed failed) {
  worker_.run([password = std::move(password), cost = cost_] { return hash_of(password, cost); },
              std::move(done), std::move(failed));
}

void Passwords::verify(std::string password, std::string hash, std::function<void(bool)> done,
                       Worker::Failed failed) {
  worker_.run(
      [password = std::move(password), hash = std::move(hash), cost = cost_] {
        if (hash.empty()) return hash_of(password, cost).empty();
        return ::crypto_pwhash_argon2id_str_verify(hash.c_str(), password.data(),
                                                   password.size()) == 0;
      },
      std::move(done), std::move(failed));
}

}  // namespace tidal::gateway
