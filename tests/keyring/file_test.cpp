#include "keyring/file.hpp"

#include <gmock/gmock.h>

#include "keyring/hex.hpp"
#include "support/input_error.hpp"
#include "support/keyrings.hpp"

namespace syntick::test {
namespace {

using testing::HasSubstr;
using testing::Not;

std::string replace_text(std::string text, std::string_view from, std::string_view to) {
  return text.replace(text.find(from), from.size(), to);
}

std::string get_parse_error(const std::string& text) {
  return get_input_error([&] { parse_keyring(text, "keyring"); });
}

TEST(KeyringFile, RoundTripsEveryPhase) {
  for (int step_count = 0; step_count <= 4; ++step_count) {
    const Keyring keyring = make_keyring(step_count);
    EXPECT_EQ(parse_keyring(format_keyring(keyring), "keyring"), keyring);
  }
}

// Earlier releases refuse unknown keys, so a default is not written.
TEST(KeyringFile, StoresOnlyTheDisabledOptions) {
  Keyring keyring = make_keyring();
  const std::string text = format_keyring(keyring);
  for (const auto& [name, option] : kOptionParameters) {
    EXPECT_THAT(text, Not(HasSubstr(name)));
    EXPECT_EQ(parse_keyring(text + name + " = true\n", "keyring"), make_keyring());
    EXPECT_THAT(get_parse_error(text + name + " = 0\n"), HasSubstr("expected true or false"));
    keyring.keys[0].parameters.server.disabled_options |= option;
    EXPECT_EQ(parse_keyring(format_keyring(keyring), "keyring"), keyring);
  }
}

TEST(KeyringFile, ReadsKeysInEitherOrder) {
  for (int step_count = 1; step_count <= 3; ++step_count) {
    Keyring swapped = make_keyring(step_count);
    std::swap(swapped.keys[0], swapped.keys[1]);
    EXPECT_EQ(parse_keyring(format_keyring(swapped), "keyring"), make_keyring(step_count));
  }
}

TEST(KeyringFile, RefusesEveryTruncation) {
  for (int step_count = 0; step_count <= 4; ++step_count) {
    const std::string text = format_keyring(make_keyring(step_count));
    for (size_t size = 0; size + 1 < text.size(); ++size) {
      EXPECT_THROW(parse_keyring(text.substr(0, size), "keyring"), InputError) << "size " << size;
    }
  }
}

TEST(KeyringFile, NamesTheLineAndTheFix) {
  const std::string text = format_keyring(make_keyring());
  EXPECT_EQ(get_parse_error(replace_text(text, "mss = 1460", "mss = 9000")),
            "keyring:9: mss: expected an integer from 1240 to 2047");
  EXPECT_THAT(get_parse_error(replace_text(text, "version = 1", "version = 2")),
              HasSubstr("upgrade syntick"));
  EXPECT_THAT(get_parse_error(replace_text(text, "window =", "windw =")), HasSubstr("unknown key"));
  EXPECT_THAT(get_parse_error(replace_text(text, "\"active\"", "\"staged\"")),
              HasSubstr("one key with role"));
  EXPECT_THAT(get_parse_error(text + "expiry_unix_time_ms = 5\n"), HasSubstr("only a key with role"));
}

TEST(KeyringFile, RefusesThreeKeysAndEqualSecrets) {
  Keyring keyring = make_keyring(1);
  keyring.keys[1].secret = keyring.keys[0].secret;
  EXPECT_THAT(get_parse_error(format_keyring(keyring)), HasSubstr("same secret"));
  keyring = make_keyring(1);
  keyring.keys.push_back({.secret = make_key(3).secret, .role = KeyRole::kPrevious});
  EXPECT_THAT(get_parse_error(format_keyring(keyring)), HasSubstr("at most one other key"));
}

TEST(KeyringFile, ErrorsNeverQuoteASecret) {
  const std::string secret = format_hex(make_key(0xab).secret);
  const std::string text = format_keyring({.fleet_id = "test-fleet", .keys = {make_key(0xab)}});
  for (size_t index = 0; index < text.size(); ++index) {
    for (const std::string& insertion : {std::string("\n"), std::string("\""), std::string("="), secret}) {
      EXPECT_THAT(get_parse_error(std::string(text).insert(index, insertion)), Not(HasSubstr("ababab")));
    }
    EXPECT_THAT(get_parse_error(std::string(text).erase(index, 1)), Not(HasSubstr("ababab")));
  }
  EXPECT_THAT(get_parse_error(text + secret + " = 1\n"), Not(HasSubstr("ababab")));
}

}  // namespace
}  // namespace syntick::test
