#include "base/toml.hpp"

#include <random>

#include <gmock/gmock.h>

#include "base/endpoint.hpp"
#include "support/input_error.hpp"

namespace syntick {
namespace {

using testing::AllOf;
using testing::HasSubstr;
using testing::Not;
using testing::StartsWith;

std::string get_parse_error(const std::string& text, const TomlLimits& limits = {}) {
  return get_input_error([&] { parse_toml(text, "a.toml", limits); });
}

std::string repeat_text(const std::string& text, size_t count) {
  std::string repeated;
  for (size_t index = 0; index < count; ++index) repeated += text;
  return repeated;
}

TEST(Toml, ReadsUntidyFilesLikeCleanOnes) {
  for (const char* text :
       {"name = \"é\"\ncount = 3\n", "name = \"é\"\r\ncount = 3\r\n", "name = 'é' # \xe9\rcount = 3",
        "\ufeffname = 'é'\ncount = 3", "\t name=\" é \"  \n\n count\u00a0=\u00a03\u00a0 # déjà\n",
        "name = \"\u00a0é\u00a0\"\ncount = 3"}) {
    const TomlValue root = parse_toml(text, "a.toml");
    EXPECT_EQ(root.get_member("name").get_string(), "é") << text;
    EXPECT_EQ(root.get_member("count").get_integer(0, 9), 3) << text;
  }
}

TEST(Toml, ReadsNonAsciiTextInEveryKindOfString) {
  const std::pair<std::string, std::string> cases[] = {{R"("λ\t\\😀\"")", "λ\t\\😀\""},
                                                       {R"('λ\t"\')", R"(λ\t"\)"},
                                                       {"\"\"\"\nα\\\n  λ\"\"\"\"", "αλ\""},
                                                       {"'''\nα\\\n\"\"\"λ''''", "α\\\n\"\"\"λ'"}};
  for (const auto& [literal, expected] : cases) {
    EXPECT_EQ(parse_toml("a = " + literal, "a.toml").get_member("a").get_string(), expected);
  }
  for (const std::string literal : {"'λ", "\"λ\\\"", "\"\\λ\"", "'\xe9'", "'''λ", "'\xed\xa0\x80'"}) {
    EXPECT_THAT(get_parse_error("\na = " + literal), StartsWith("a.toml:2: ")) << literal;
  }
}

TEST(Toml, ErrorsNameFileLineValueAndFix) {
  const TomlValue root = parse_toml("count = 12\n\n[[node]]\nadmin = 'x'\nnmae = 1\n", "a.toml");
  const TomlValue& node = root.get_member("node").get_elements().front();
  EXPECT_EQ(get_input_error([&] { root.get_member("count").get_integer(1, 9); }),
            "a.toml:1: count: expected an integer from 1 to 9, got 12");
  EXPECT_EQ(get_input_error([&] { node.reject_unknown_keys({"admin", "name"}); }),
            "a.toml:5: nmae: unknown key; did you mean name?");
  EXPECT_THAT(get_input_error([&] { node.get_member("role"); }),
              StartsWith("a.toml:3: node: missing key role"));
  EXPECT_THAT(get_input_error([&] { node.get_member("admin").parse_string(parse_endpoint); }),
              AllOf(StartsWith("a.toml:4: admin: expected an IP address"), HasSubstr("\"x\"")));
  EXPECT_THAT(get_parse_error("a = 1\nb = 192.0.2.1:80\n"),
              AllOf(StartsWith("a.toml:2: "), HasSubstr("b = 192.0.2.1:80"), HasSubstr("double quotes")));
  EXPECT_THAT(get_parse_error("a = 1\nb = “x”\n"),
              AllOf(StartsWith("a.toml:2: "), HasSubstr("plain quotes")));
}

TEST(Toml, ErrorsNeverQuoteASecretDocument) {
  const TomlLimits limits{.contains_secrets = true};
  for (const char* text :
       {"secret = 5ec4e7", "secret = \"5ec4e7", "5ec4e7 = 1\n5ec4e7 = 2", "secret = “5ec4e7”"}) {
    EXPECT_THAT(get_parse_error(text, limits), AllOf(StartsWith("a.toml:"), Not(HasSubstr("5ec4e7"))));
  }
  const TomlValue root = parse_toml("count = '5ec4e7'\n5ec4e7 = 1", "a.toml", limits);
  EXPECT_EQ(get_input_error([&] { root.get_member("count").get_integer(0, 1); }),
            "a.toml:1: count: expected an integer from 0 to 1");
  EXPECT_EQ(get_input_error([&] { root.reject_unknown_keys({"count"}); }),
            "a.toml:2: unknown key; expected one of: count");
}

TEST(Toml, RefusesDeepNesting) {
  for (const std::string& text :
       {"a = " + repeat_text("[", 100'000), "a = " + repeat_text("{a=", 50'000),
        repeat_text("a.", 100'000) + "a = 1", "[" + repeat_text("'a'.", 50'000) + "a]",
        R"(a = ["""x"""", '\', )" + repeat_text("[", 100'000)}) {
    EXPECT_THAT(get_parse_error(text), StartsWith("a.toml:1: nested deeper than 16 levels"));
  }
}

TEST(Toml, IgnoresBracketsAndDotsInStringsAndComments) {
  const std::string noise = repeat_text("[{.", 20);
  const TomlValue root =
      parse_toml("# " + noise + "\na = \"\\\"" + noise + "\"\nb = '''\n'" + noise + "'''", "a.toml");
  EXPECT_EQ(root.get_member("a").get_string(), '"' + noise);
  EXPECT_EQ(root.get_member("b").get_string(), '\'' + noise);
}

TEST(Toml, RefusesOversizedBinaryAndSpecialFiles) {
  EXPECT_THAT(get_parse_error(repeat_text("#", 101), {.max_size = 100}), HasSubstr("larger than 100 bytes"));
  EXPECT_THAT(get_parse_error(std::string("\xff\xfe"
                                          "a\0=\0",
                                          6)),
              HasSubstr("save it as UTF-8"));
  EXPECT_THAT(get_input_error([] { read_toml_file("/proc/self/exe"); }), HasSubstr("larger than"));
  EXPECT_EQ(get_input_error([] { read_toml_file("/dev/zero"); }), "/dev/zero is not a regular file");
  EXPECT_THAT(get_input_error([] { read_toml_file("/nonexistent"); }),
              StartsWith("cannot open /nonexistent"));
}

// Inputs on which toml++ 3.3 alone fails an assertion or reaches undefined behavior.
TEST(Toml, RefusesInputsThatBreakTheParser) {
  for (const char* text : {"[=]", "[[.]]", "a = [}", "a = 1979-05-27T:", "\u2c00 = 1", "a = 1'λ'"}) {
    EXPECT_THAT(get_parse_error(text), StartsWith("a.toml")) << text;
  }
}

TEST(Toml, ParsesOrRefusesEveryMutatedDocument) {
  const std::string original =
      "a = \"\"\"x\\\n é\"\"\"\n[[b.c]]\nd = [1.5e3, 0x1f, {e = 'f'}, 1979-05-27T07:32:00Z] # g\n";
  std::mt19937 random(1);
  size_t refused_count = 0;
  constexpr size_t kDocumentCount = 20'000;
  for (size_t index = 0; index < kDocumentCount; ++index) {
    std::string text = original;
    for (size_t edit = 0; edit <= index % 4; ++edit) {
      const size_t position = random() % text.size();
      const std::string replacement = original.substr(random() % original.size(), 1 + index % 3);
      text.replace(position, random() % 3, replacement);
    }
    refused_count += get_parse_error(text).starts_with("a.toml");
  }
  EXPECT_GT(refused_count, 0);
  EXPECT_LT(refused_count, kDocumentCount);
}

}  // namespace
}  // namespace syntick
