// Hashing and checking passwords. Argon2id takes 64 MiB and a tenth of a second on purpose, so it
// runs off the event loop, for one password at a time, and with a bounded queue.
//
// Strangers can fill any queue. So those who have guessed wrong least are served first, and take
// the places of those who have guessed wrong most.
#pragma once

#include "gateway/accounts/credentials.hpp"
#include "gateway/http/event_loop.hpp"
#include "gateway/http/rate_limiter.hpp"

namespace tidal::gateway {

// `least` is for tests, which hash thousands of passwords.
enum class HashCost : std::uint8_t { full, least };

class PasswordHasher {
 public:
  // Whose turn it is: the lowest goes first. It is asked again for as long as the job waits.
  using Rank = std::function<Duration()>;

  PasswordHasher(EventLoop& loop, HashCost cost);

  [[nodiscard]] bool has_room(Duration rank) const;

  // For a caller who has shown who she is, and so goes before every login.
  void hash(std::string password, std::function<void(const std::string&)> done,
            Worker::Failed failed);

  // An empty hash matches nothing but takes as long, so that timing does not reveal which names
  // exist.
  void verify(std::string password, std::string hash, Rank rank, std::function<void(bool)> done,
              Worker::Failed failed);

 private:
  struct WaitingHash {
    Rank rank;
    std::function<void()> start;
    Worker::Failed failed;
  };

  template <typename Job, typename Done>
  void enqueue(Rank rank, Job job, Done done, Worker::Failed failed);
  void start_next();

  HashCost cost_;
  std::deque<WaitingHash> waiting_;
  Worker worker_;
};

struct LoginAttempt {
  std::string name;
  std::string password;
  std::string from;  // a network address
  LocalTime at;
  std::string forwarded_for;  // the client that `from` names, if it says that it is a proxy
  std::string known_client;   // what an earlier login was given, if anything

  // True until its password has been checked. It is empty if the same is being checked already, as
  // when a program opens several sessions at once. That is no further guess at the name.
  std::shared_ptr<bool> is_open;
};

// Only a login shows it, and the hash's salt keeps it from saying anything about the password.
std::string known_client_of(const Account& account);

// Checks logins at a rate that makes guessing hopeless.
//
// Guesses count against the address that they come from, so nobody can lock an operator out from
// elsewhere. They are counted in advance, or many could be made at once, and a correct password is
// refunded.
//
// Many may share the address of a proxy. Anyone can claim to be one, so unless it is trusted the
// clients that it names get no further tries. But each gets only a part of the address's, which
// leaves some for the rest. And those who have logged in before have an allowance that no stranger
// can draw on.
class LoginChecker {
 public:
  // Null if the name or the password is wrong.
  using Checked = std::function<void(const Account*)>;

  LoginChecker(const Credentials& credentials, PasswordHasher& passwords)
      : credentials_(credentials), passwords_(passwords) {}

  // The attempt as it is to be counted, which the following take.
  [[nodiscard]] LoginAttempt as_counted(LoginAttempt attempt);

  // Zero if the attempt may be made now. Then `count` it at once, and `check` it when ready.
  [[nodiscard]] Duration wait(const LoginAttempt& attempt) const;
  [[nodiscard]] bool has_room(const LoginAttempt& attempt) const;
  void count(const LoginAttempt& attempt);
  void check(const LoginAttempt& attempt, Checked checked, Worker::Failed failed);

 private:
  [[nodiscard]] LoginAttempt with_best_allowance(LoginAttempt attempt) const;
  [[nodiscard]] Duration rank_of(const std::string& address) const;

  const Credentials& credentials_;
  PasswordHasher& passwords_;
  RateLimiter guesses_at_name_{5, 30s};
  RateLimiter guesses_at_any_{30, 1s};
  RateLimiter forwarded_at_name_{3, 1min};
  RateLimiter forwarded_at_any_{10, 3s};  // counted afterwards, as a whole shift may log in at once
  RateLimiter recent_guesses_{2, 1min};   // limits nothing, but ranks the addresses
  std::map<std::string, std::weak_ptr<bool>> open_guesses_;  // by digest
  LocalTime last_attempt_;
  RateLimiter successes_{200, 10s};  // limited too, as the ledger must keep each
};

}  // namespace tidal::gateway
