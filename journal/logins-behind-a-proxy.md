# Logins behind a proxy

## The problem

Wrong passwords are limited by address: 5 at a name and then one every 30 s, and 30 in all and then one a second. All users of a proxy or of the
OPC UA bridge have one address. So five wrong passwords kept an operator out, and one a second kept everybody out.

## The options

| Option | Guesses at a name from one address, in an hour | Who is kept out | Why, or why not |
|---|---|---|---|
| as it was | 125 | everybody, by one guesser | |
| believe `X-Forwarded-For` | no limit | nobody | anyone can forge it |
| a list of trusted proxies | 125 | nobody | chosen as well, though it helps only the sites that set it |
| an allowance for each account | 125, from all addresses together | everybody, from anywhere | worse than before |
| a part of the address's tries for each forwarded client | 125 | new clients, by two guessers | chosen |
| tries of their own for clients that have logged in, as OWASP's device cookies | 125 for a stranger | new clients | chosen too |

We first held that no default could help, because a forged header must gain no guess. That only forbids the header to add tries. It may still
divide them.

The known clients of an account share one allowance. With one each, a viewer could make hundreds and fill the queue of hashes. Their mark is a
digest of the password's salted hash, so it needs no storage, holds at every gateway, and ends with the password. It travels as the login's bearer
token, which proxies do not log and the last release ignores. That release refuses a new field, and its preflight a new header.
