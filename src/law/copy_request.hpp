// A replica's request for its own copy of a started library. It goes over Unix sockets, first to
// the host's LibraryServer and from there to the library's template. Nothing comes back that way:
// the copy answers in the mailbox, and whoever drops the request thereby closes the lifeline.
#pragma once

#include <sys/socket.h>

#include <array>
#include <cstdint>
#include <cstring>
#include <optional>

namespace tidal::law {

struct CopyRequest {
  struct WantedLaw {
    std::uint64_t fingerprint;
    std::uint64_t identity;  // which also covers what the library is shown at start-up
    std::uint64_t type;      // the tag of the turbine that it is shown
  } law;
  struct CopyDescriptors {
    int mailbox;
    int lifeline;
  } descriptors;
};

// Calls `transfer` with a message that has room for a request.
auto with_message(CopyRequest::WantedLaw& law, const auto& transfer) {
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(CopyRequest::descriptors))> control{};
  iovec data{&law, sizeof law};
  msghdr message{.msg_iov = &data,
                 .msg_iovlen = 1,
                 .msg_control = control.data(),
                 .msg_controllen = control.size()};
  return transfer(message, *reinterpret_cast<cmsghdr*>(control.data()));
}

inline bool send_request(int socket, CopyRequest request, int flags = 0) {
  return with_message(request.law, [&](const msghdr& message, cmsghdr& rights) {
    rights.cmsg_len = CMSG_LEN(sizeof request.descriptors);
    rights.cmsg_level = SOL_SOCKET;
    rights.cmsg_type = SCM_RIGHTS;
    std::memcpy(CMSG_DATA(&rights), &request.descriptors, sizeof request.descriptors);
    return sendmsg(socket, &message, flags | MSG_NOSIGNAL) > 0;
  });
}

// Never waits. The caller must close the descriptors.
inline std::optional<CopyRequest> receive_request(int socket) {
  CopyRequest request{};
  return with_message(request.law, [&](msghdr& message, cmsghdr& rights) {
    const bool is_whole = recvmsg(socket, &message, MSG_DONTWAIT | MSG_CMSG_CLOEXEC) > 0 &&
                          rights.cmsg_len == CMSG_LEN(sizeof request.descriptors);
    std::memcpy(&request.descriptors, CMSG_DATA(&rights), sizeof request.descriptors);
    return is_whole ? std::optional{request} : std::nullopt;
  });
}

}  // namespace tidal::law
