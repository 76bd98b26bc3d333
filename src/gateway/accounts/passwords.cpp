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

std::string name_and_address(const LoginAttempt& attempt) {
  return attempt.name + '@' + attempt.from;
}

std::string client_of(const LoginAttempt& attempt) {
  return attempt.from + ' ' + attempt.forwarded_for;
}

std::string name_and_client(const LoginAttempt& attempt) {
  return attempt.name + '@' + client_of(attempt);
}

}  // namespace

std::string known_client_of(const Account& account) {
  return digest_of("known client " + account.password_hash);
}

PasswordHasher::PasswordHasher(EventLoop& loop, HashCost cost) : cost_(cost), worker_(loop) {
  ensure(::sodium_init() >= 0, "there is no source of random numbers");
}

// The margin keeps strangers from taking each other's places, each time with an entry in the trail.
bool PasswordHasher::has_room(Duration rank) const {
  return waiting_.size() < longest_queue ||
         std::ranges::any_of(waiting_, [&](const auto& one) { return one.rank() > 2 * rank; });
}

template <typename Job, typename Done>
void PasswordHasher::enqueue(Rank rank, Job job, Done done, Worker::Failed failed) {
  const auto then_next = [this](auto callback) {
    return [this, callback](const auto& result) {
      callback(result);
      start_next();
    };
  };
  const auto start = [=, this] { worker_.run(job, then_next(done), then_next(failed)); };
  waiting_.push_back({std::move(rank), start, failed});
  start_next();
  if (waiting_.size() <= longest_queue) return;
  const auto last =
      std::ranges::minmax_element(waiting_, {}, [](auto& one) { return one.rank(); }).max;
  const Worker::Failed refuse = std::move(last->failed);
  waiting_.erase(last);
  refuse("many are logging in; try again shortly");
}

void PasswordHasher::start_next() {
  if (worker_.backlog() > 0 || waiting_.empty()) return;
  const auto first = std::ranges::min_element(waiting_, {}, [](auto& one) { return one.rank(); });
  first->start();
  waiting_.erase(first);
}

void PasswordHasher::hash(std::string password, std::function<void(const std::string&)> done,
                          Worker::Failed failed) {
  enqueue([] { return Duration{}; },
          [password = std::move(password), cost = cost_] { return hash_of(password, cost); },
          std::move(done), std::move(failed));
}

void PasswordHasher::verify(std::string password, std::string hash, Rank rank,
                            std::function<void(bool)> done, Worker::Failed failed) {
  enqueue(
      std::move(rank),
      [password = std::move(password), hash = std::move(hash), cost = cost_] {
        if (hash.empty()) return hash_of(password, cost).empty();
        return ::crypto_pwhash_argon2id_str_verify(hash.c_str(), password.data(),
                                                   password.size()) == 0;
      },
      std::move(done), std::move(failed));
}

LoginAttempt LoginChecker::as_counted(LoginAttempt attempt) {
  std::erase_if(open_guesses_,
                [](const auto& each) { return each.second.expired() || !*each.second.lock(); });
  const std::string guess = digest_of(name_and_client(attempt) + '\n' + attempt.password);
  if (!open_guesses_.contains(guess))
    open_guesses_[guess] = attempt.is_open = std::make_shared<bool>(true);
  return with_best_allowance(std::move(attempt));
}

LoginAttempt LoginChecker::with_best_allowance(LoginAttempt attempt) const {
  const Account* account = credentials_.account_named(attempt.name);
  if (account == nullptr || digest_of(attempt.known_client) != digest_of(known_client_of(*account)))
    return attempt;
  LoginAttempt known = attempt;
  known.from = "the known clients of " + attempt.name;
  known.forwarded_for.clear();
  return wait(known) <= wait(attempt) ? known : attempt;
}

Duration LoginChecker::wait(const LoginAttempt& attempt) const {
  const Duration at_name = std::max(guesses_at_name_.wait(name_and_address(attempt), attempt.at),
                                    forwarded_at_name_.wait(name_and_client(attempt), attempt.at));
  return std::max({attempt.is_open ? at_name : Duration{},
                   guesses_at_any_.wait(attempt.from, attempt.at),
                   forwarded_at_any_.wait(client_of(attempt), attempt.at),
                   successes_.wait(attempt.name, attempt.at)});
}

// It is above zero, which is the rank of those who are logged in.
Duration LoginChecker::rank_of(const std::string& address) const {
  return recent_guesses_.debt(address, last_attempt_) + 1s;
}

bool LoginChecker::has_room(const LoginAttempt& attempt) const {
  return passwords_.has_room(recent_guesses_.debt(attempt.from, attempt.at) + 1s);
}

void LoginChecker::count(const LoginAttempt& attempt) {
  last_attempt_ = attempt.at;
  recent_guesses_.take(attempt.from, attempt.at);
  guesses_at_any_.take(attempt.from, attempt.at);
  if (!attempt.is_open) return;
  guesses_at_name_.take(name_and_address(attempt), attempt.at);
  if (!attempt.forwarded_for.empty()) forwarded_at_name_.take(name_and_client(attempt), attempt.at);
}

void LoginChecker::check(const LoginAttempt& attempt, Checked checked, Worker::Failed failed) {
  const Account* known = credentials_.account_named(attempt.name);
  const std::string hash = known != nullptr ? known->password_hash : "";
  const auto conclude = [this, attempt, hash, checked = std::move(checked)](bool matches) {
    // The account may have gone, or got another password, while this one was being hashed.
    const Account* account = credentials_.account_named(attempt.name);
    if (attempt.is_open) *attempt.is_open = false;
    if (!matches || account == nullptr || account->password_hash != hash) {
      if (!attempt.forwarded_for.empty()) forwarded_at_any_.take(client_of(attempt), attempt.at);
      return checked(nullptr);
    }
    if (attempt.is_open) {
      guesses_at_name_.give_back(name_and_address(attempt));
      forwarded_at_name_.give_back(name_and_client(attempt));
    }
    guesses_at_any_.give_back(attempt.from);
    recent_guesses_.give_back(attempt.from);
    successes_.take(attempt.name, attempt.at);
    checked(account);
  };
  passwords_.verify(attempt.password, hash,
                    std::bind_front(&LoginChecker::rank_of, this, attempt.from), conclude,
                    std::move(failed));
}

}  // namespace tidal::gateway
