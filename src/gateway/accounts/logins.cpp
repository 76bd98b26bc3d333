#include "gateway/accounts/logins.hpp"

namespace tidal::gateway {
namespace {

std::string name_and_address(const LoginAttempt& attempt) {
  return attempt.name + '@' + attempt.from;
}

}  // namespace

Duration Logins::wait(const LoginAttempt& attempt) const {
  return std::max({guesses_at_name_.wait(name_and_address(attempt), attempt.at),
                   guesses_at_any_.wait(attempt.from, attempt.at),
                   successes_.wait(attempt.name, attempt.at)});
}

void Logins::count(const LoginAttempt& attempt) {
  guesses_at_name_.take(name_and_address(attempt), attempt.at);
  guesses_at_any_.take(attempt.from, attempt.at);
}

void Logins::judge(const LoginAttempt& attempt, Judged judged, Worker::Failed failed) {
  const Account* known = credentials_.account_named(attempt.name);
  const std::string hash = known != nullptr ? known->password_hash : "";
  const auto conclude = [this, attempt, hash, judged = std::move(judged)](bool matches) {
    // The account may have gone, or got another password, while this one was being hashed.
    const Account* account = credentials_.account_named(attempt.name);
    if (!matches || account == nullptr || account->password_hash != hash) return judged(nullptr);
    guesses_at_name_.give_back(name_and_address(attempt));
    guesses_at_any_.give_back(attempt.from);
    successes_.take(attempt.name, attempt.at);
    judged(account);
  };
  passwords_.verify(attempt.password, hash, conclude, std::move(failed));
}

}  // namespace tidal::gateway
