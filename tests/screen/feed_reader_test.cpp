// A filter's reader and a server's publisher on the loopback device.
#include "screen/feed_reader.hpp"

#include <gmock/gmock.h>

#include <csignal>

#include "directory/publisher.hpp"

namespace syntick::test {
namespace {

class FeedReaderTest : public testing::Test {
 protected:
  FeedReaderTest() {
    std::signal(SIGPIPE, SIG_IGN);
    tls_.set_keys({&key_, 1});
    FileDescriptor listener = directory::open_listener(parse_endpoint("127.0.0.1:0"));
    endpoint_ = get_local_endpoint(listener.get());
    publisher_.set_listener(std::move(listener));
  }

  // Also checks that the directory is complete only if `may_be_complete`.
  void run_until(const std::function<bool()>& is_done, bool may_be_complete) {
    for (const int64_t deadline_ms = get_monotonic_ms() + 60'000; !is_done(); sleep_ms(1)) {
      ASSERT_LT(get_monotonic_ms(), deadline_ms);
      publisher_.publish_changes(std::exchange(changes_, {}), {get_monotonic_ms(), false});
      while (int{publisher_.handle_sockets(get_monotonic_ms())} + int{reader_.handle_sockets()} != 0) {
      }
      reader_.update_state({&endpoint_, 1}, {&key_, 1}, get_monotonic_ms());
      ASSERT_TRUE(may_be_complete || !is_complete());
    }
  }

  bool is_complete() const { return state_.is_current(get_monotonic_ns()); }

  bool has_problem(const char* text) const {
    return testing::Value(reader_.make_report().problems, testing::Contains(testing::HasSubstr(text)));
  }

  BaseKey key_{generate_secret()};
  directory::TlsContext tls_;
  directory::FeedPublisher publisher_{tls_, [] { return std::vector<directory::Claim>(); }};
  std::vector<directory::Claim> changes_;
  Endpoint endpoint_{};
  ScreeningState state_;
  ScreeningTables tables_{2, {1, 2}};
  FeedReader reader_{state_, tables_};
};

TEST_F(FeedReaderTest, AFullTableIsNeverCurrent) {
  run_until([&] { return is_complete(); }, true);
  for (uint32_t index = 0; index <= reader_.make_report().capacity; ++index) {
    changes_.push_back({{parse_address("240.0.0.0"), parse_address("192.0.2.1"), 1, 443}, false, 0, 0});
    changes_.back().flow.source.words[3] |= to_wire(index);
  }
  run_until([&] { return !is_complete() && has_problem("raise directory_size_mib"); }, true);
  run_until([count = 0]() mutable { return ++count > 100; }, false);
}

TEST_F(FeedReaderTest, AServerThatOnlyAFeedNamesIsNeededFromTheFirstCheckpoint) {
  publisher_.set_peer_list({parse_endpoint("127.0.0.1:1")});
  run_until([&] { return has_problem("127.0.0.1:1: it refuses connections"); }, false);
  EXPECT_THAT(reader_.make_report().unlisted_servers, testing::ElementsAre("127.0.0.1:1"));
  EXPECT_FALSE(state_.may_screen(get_monotonic_ns()));
  publisher_.set_peer_list({});
  run_until([&] { return is_complete(); }, true);
}

}  // namespace
}  // namespace syntick::test
