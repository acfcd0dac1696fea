#include "node/option_set.hpp"

#include <fstream>

#include <gmock/gmock.h>
#include <CLI/CLI.hpp>

#include "base/endpoint.hpp"
#include "base/toml.hpp"
#include "node/node_config.hpp"
#include "support/input_error.hpp"

namespace syntick {
namespace {

using testing::HasSubstr;
using testing::StartsWith;

struct TestConfig {
  NodeConfig node;
  bool is_offloaded = false;
};

TestConfig load_config(const std::string& flags, const std::string& file_text = "") {
  TestConfig config;
  OptionSet options;
  declare_node_options(options, config.node);
  options.add_flag("offload", "", config.is_offloaded);
  CLI::App command;
  options.add_flags(command);
  command.parse(flags);
  const TomlValue file = parse_toml(file_text, "a.toml");
  options.load(file_text.empty() ? nullptr : &file);
  return config;
}

std::string get_load_error(const std::string& flags, const std::string& file_text = "") {
  return get_input_error([&] { load_config(flags, file_text); });
}

TEST(OptionSet, DefaultsAreOneWorkerAndALoopbackAdminAddress) {
  const TestConfig config = load_config("--service 192.0.2.1:443");
  EXPECT_EQ(config.node.worker_count, 1);
  EXPECT_TRUE(is_loopback(config.node.admin_listen.address));
  EXPECT_FALSE(config.is_offloaded);
}

TEST(OptionSet, FlagsAndKeysGiveTheSameResult) {
  const std::string keys = "service = ['192.0.2.1:443', '[2001:db8::1]:80']\nworkers = 3\noffload = true\n";
  for (const TestConfig& config : {load_config("--service 192.0.2.1:443 --service [2001:db8::1]:80 --workers "
                                               "3 --offload --admin-listen [::1]:9"),
                                   load_config("", keys + "admin_listen = '[::1]:9'"),
                                   load_config("", keys + "admin-listen = '[::1]:9'")}) {
    ASSERT_EQ(config.node.services.count, 2);
    EXPECT_EQ(format_service(config.node.services.services[1]), "[2001:db8::1]:80");
    EXPECT_EQ(format_endpoint(config.node.admin_listen), "[::1]:9");
    EXPECT_EQ(config.node.worker_count, 3);
    EXPECT_TRUE(config.is_offloaded);
  }
}

TEST(OptionSet, FlagReplacesKey) {
  const TestConfig config = load_config("--service 192.0.2.2:80 --offload=false",
                                        "service = '192.0.2.1:443'\nworkers = 2\noffload = true");
  ASSERT_EQ(config.node.services.count, 1);
  EXPECT_EQ(format_service(config.node.services.services[0]), "192.0.2.2:80");
  EXPECT_EQ(config.node.worker_count, 2);
  EXPECT_FALSE(config.is_offloaded);
}

TEST(OptionSet, FileErrorsNameLineValueAndFix) {
  const std::pair<const char*, const char*> cases[] = {
      {"wokers = 2", "a.toml:1: wokers: unknown key; did you mean workers?"},
      {"\nworkers = 0", "a.toml:2: workers: expected an integer from 1 to 256, got \"0\""},
      {"workers = 1.5", "a.toml:1: workers: expected an integer from 1 to 256, got \"1.5\""},
      {"workers = [1]", "a.toml:1: workers: expected a single value, got an array"},
      {"offload = 'yes'", "a.toml:1: offload: expected true or false, got \"yes\""},
      {"[filter]\nworkers = 1", "a.toml:1: filter: unknown table; remove the header"},
      {"service = []", "a.toml:1: service: the array is empty"},
      {"service = [\n'192.0.2.1:1',\n'192.0.2.1:1']", "a.toml:3: service: \"192.0.2.1:1\" is listed twice"},
      {"service = '0.0.0.0:80'", "a.toml:1: service: \"0.0.0.0:80\" is a wildcard"},
      {"keyring-ca = 'a'\nkeyring_ca = 'b'", "a.toml:2: keyring_ca: set twice"},
      {"workers = 1", "a.toml: service is required; pass --service ADDR:PORT"},
  };
  for (const auto& [text, expected] : cases) EXPECT_THAT(get_load_error("", text), StartsWith(expected));
}

TEST(OptionSet, FlagErrorsNameTheFlag) {
  EXPECT_EQ(get_load_error("--workers x"), "--workers: expected an integer from 1 to 256, got \"x\"");
  EXPECT_THROW(load_config("--service 192.0.2.1:1 --workers 1 --workers 2"), CLI::ParseError);
}

TEST(OptionSet, RefusesTooManyServices) {
  std::string flags;
  for (uint32_t port = 1; port <= kMaxServices + 1; ++port)
    flags += " --service 192.0.2.1:" + std::to_string(port);
  EXPECT_THAT(get_load_error(flags), HasSubstr("exceeds the limit of 256 services"));
}

class ReloadTest : public testing::Test {
 protected:
  ReloadTest() {
    declare_node_options(options_, config_);
    options_.add_integer("rate", "", rate_, 0, 100).set_reloadable(rate_);
    std::ofstream(path_) << "service = ['192.0.2.1:1', '192.0.2.1:2']\nrate = 7\n";
    options_.load_file(path_);
  }
  ~ReloadTest() override { std::remove(path_.c_str()); }

  std::vector<std::string> reload_text(const std::string& text, bool is_refused = false) {
    std::ofstream(path_) << text;
    return config_.reload_options([=](const ServiceSet&) {
      if (is_refused) throw InputError("refused");
    });
  }

  std::string path_ = testing::TempDir() + "syntick-reload-" + std::to_string(getpid()) + ".toml";
  OptionSet options_;
  NodeConfig config_;
  int rate_ = 5;
};

TEST_F(ReloadTest, AppliesChangesAndPreservesIndexes) {
  EXPECT_THAT(reload_text("service = ['192.0.2.1:2', '192.0.2.2:5-9']\nworkers = 1"),
              testing::ElementsAre("service", "rate"));
  EXPECT_EQ(rate_, 5);
  EXPECT_EQ(format_service(config_.services.services[0]), "192.0.2.2:5-9");
  EXPECT_EQ(format_service(config_.services.services[1]), "192.0.2.1:2");
  EXPECT_THAT(reload_text("service = ['192.0.2.1:2', '192.0.2.2:5-9']", true), testing::IsEmpty());
}

TEST_F(ReloadTest, RefusalChangesNothing) {
  const std::vector<Service> services = list_services(config_.services);
  const std::pair<const char*, const char*> cases[] = {
      {"service = '192.0.2.9:1'\nrate = 101", ":2: rate: expected an integer from 0 to 100"},
      {"service = ['192.0.2.9:1-5', '192.0.2.9:3']", "overlaps"},
      {"service = '192.0.2.9:1'\nworkers = 2", "workers cannot be reloaded; restart"},
      {"", "service is required"},
      {"service = [", ".toml:1"},
      {"service = '192.0.2.9:1'\nrate = 1", "refused"},
  };
  for (const auto& entry : cases) {
    EXPECT_THAT(get_input_error([&] { reload_text(entry.first, true); }), HasSubstr(entry.second));
    EXPECT_EQ(list_services(config_.services), services);
    EXPECT_EQ(rate_, 7);
    EXPECT_EQ(config_.worker_count, 1);
  }
  EXPECT_THAT(reload_text("service = '192.0.2.9:1'\nrate = 1"), testing::ElementsAre("service", "rate"));
}

}  // namespace
}  // namespace syntick
