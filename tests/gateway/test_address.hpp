// Where the servers of these tests listen. Every local client takes its port on 127.0.0.1 and holds
// it for a minute after closing, so on a busy machine that address may have none free.
#pragma once

#include <boost/asio/ip/address_v4.hpp>

namespace tidal::gateway {

inline constexpr const char* test_address = "127.0.0.2";
inline const auto test_ip = boost::asio::ip::make_address_v4(test_address);

}  // namespace tidal::gateway
