// Checks passwords, at a rate that makes guessing them hopeless.
//
// Guesses count against the address that they come from, so nobody can lock an operator out from
// elsewhere. They are counted in advance, or many could be made at once, and a right password gives
// its turn back.
#pragma once

#include "gateway/accounts/credentials.hpp"
#include "gateway/accounts/passwords.hpp"
#include "gateway/accounts/throttle.hpp"

namespace tidal::gateway {

struct LoginAttempt {
  std::string name;
  std::string password;
  std::string from;  // a network address
  LocalTime at;
};

class Logins {
 public:
  // Null if the name or the password is wrong.
  using Judged = std::function<void(const Account*)>;

  Logins(const Credentials& credentials, Passwords& passwords)
      : credentials_(credentials), passwords_(passwords) {}

  // Zero if the attempt may be made now. Then `count` it at once, and `judge` it when ready.
  [[nodiscard]] Duration wait(const LoginAttempt& attempt) const;
  void count(const LoginAttempt& attempt);
  void judge(const LoginAttempt& attempt, Judged judged, Worker::Failed failed);

 private:
  const Credentials& credentials_;
  Passwords& passwords_;
  Throttle guesses_at_name_{5, 30s};
  Throttle guesses_at_any_{30, 1s};
  Throttle successes_{200, 10s};  // each of which the ledger must keep
};

}  // namespace tidal::gateway
