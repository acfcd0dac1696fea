#include "base/route.hpp"

#include <gtest/gtest.h>
#include <sys/eventfd.h>
#include <unistd.h>

#include "base/file_descriptor.hpp"

namespace syntick {
namespace {

TEST(RouteTest, FailedRequestIsNotAnUnreachableRoute) {
  NetlinkSocket socket(NETLINK_ROUTE);
  const FileDescriptor event(eventfd(0, EFD_CLOEXEC));
  ASSERT_GE(dup2(event.get(), socket.get_descriptor()), 0);
  EXPECT_THROW(look_up_route(socket, {parse_address("127.0.0.1")}), std::system_error);
}

}  // namespace
}  // namespace syntick
