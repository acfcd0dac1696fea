// The only file that includes toml++. Version 3.3 recurses without a bound on dotted keys and assumes some
// malformed input away, so the text is screened first and a failed assumption becomes a syntax error.
#include <algorithm>
#include <locale>
#include <optional>
#include <sstream>

#include <fmt/core.h>

#include "base/text.hpp"
#include "base/toml.hpp"

#undef NDEBUG  // toml++ would turn its assertions into optimizer assumptions
#define TOML_ASSERT(condition) ((condition) ? void() : syntick::throw_parser_assertion())

namespace syntick {
struct ParserAssertion : std::exception {};
[[noreturn]] static void throw_parser_assertion() { throw ParserAssertion(); }
}  // namespace syntick

#include <toml++/toml.h>

namespace syntick {
namespace {

constexpr int kMaxDepth = 16;
constexpr size_t kMaxQuotedLength = 120;

// The size of the comment or string at the start of `text`, or 0. An unterminated one-line string ends with
// its line.
size_t get_literal_size(std::string_view text) {
  const char quote = text.front();
  if (quote == '#') return std::min(text.find('\n'), text.size());
  if (quote != '"' && quote != '\'') return 0;
  const bool is_multiline = text.starts_with(std::string(3, quote));
  const std::string_view delimiter = text.substr(0, is_multiline ? 3 : 1);
  for (size_t index = delimiter.size(); index < text.size(); ++index) {
    if (text[index] == '\n' && !is_multiline) return index;
    if (text[index] == '\\' && quote == '"') {
      ++index;
    } else if (text.substr(index).starts_with(delimiter)) {
      return is_multiline ? std::min(text.find_first_not_of(quote, index), text.size()) : index + 1;
    }
  }
  return text.size();
}

bool is_ascii(char character) { return static_cast<unsigned char>(character) < 0x80; }

std::string normalize_line_ends(std::string_view text) {
  std::string normalized;
  for (size_t index = 0; index < text.size(); ++index) {
    if (!text.substr(index).starts_with("\r\n")) normalized += text[index] == '\r' ? '\n' : text[index];
  }
  return normalized;
}

// Removes the first character of `text` and returns it, unless it is not valid UTF-8.
std::optional<char32_t> take_code_point(std::string_view& text) {
  const auto* begin = reinterpret_cast<const char8_t*>(text.data());
  const char8_t* next = begin;
  std::mbstate_t state{};
  char32_t code_point = 0;
  char32_t* output_end = nullptr;
  std::use_facet<std::codecvt<char32_t, char8_t, std::mbstate_t>>(std::locale::classic())
      .in(state, begin, begin + text.size(), next, &code_point, &code_point + 1, output_end);
  text.remove_prefix(next - begin);
  return next == begin ? std::nullopt : std::optional(code_point);
}

// The same string in ASCII, with \U escapes: the whitespace test of toml++ declares a branch unreachable
// that, for example, every Greek letter takes. Empty if `literal` is malformed.
std::string escape_string(std::string_view literal) {
  if (std::ranges::all_of(literal, is_ascii)) return std::string(literal);
  const char quote = literal.front();
  const size_t quote_count = literal.starts_with(std::string(3, quote)) ? 3 : 1;
  if (!literal.ends_with(literal.substr(0, quote_count))) return {};
  std::string_view rest = literal.substr(quote_count, literal.size() - 2 * quote_count);
  std::string escaped(quote_count, '"');
  bool follows_backslash = false;
  while (!rest.empty()) {
    const char character = rest.front();
    const std::optional<char32_t> code_point = take_code_point(rest);
    if (!code_point || (follows_backslash && !is_ascii(character))) return {};
    const bool needs_escape =
        !is_ascii(character) || (quote == '\'' && (character == '"' || character == '\\'));
    escaped += needs_escape ? fmt::format("\\U{:08x}", uint32_t{*code_point}) : std::string(1, character);
    follows_backslash = !follows_backslash && !needs_escape && character == '\\';
  }
  return escaped.append(quote_count, '"');
}

// A keyring, a private key or a token may be given in place of another file. A token is one word, with `=`
// only as its padding.
bool resembles_secret_file(std::string_view text) {
  const std::string_view content = trim_whitespace(text);
  return hide_secrets(content) != content ||
         content.substr(0, content.find_last_not_of('=')).find_first_of(" \t\n=[") == std::string_view::npos;
}

class Document {
 public:
  Document(std::string_view text, std::string_view source_name, const TomlLimits& limits)
      : text_(normalize_line_ends(text)), source_name_(source_name), limits_(limits) {}

  toml::table parse() const {
    try {
      return toml::parse(screen_text());
    } catch (const toml::parse_error& error) {
      throw_error(error.source().begin.line, limits_.contains_secrets
                                                 ? kSyntaxAdvice
                                                 : fmt::format("{}; {}", error.description(), kSyntaxAdvice));
    } catch (const ParserAssertion&) {
      throw InputError(fmt::format("{}: {}", source_name_, kSyntaxAdvice));
    }
  }

 private:
  static constexpr const char* kSyntaxAdvice = "expected TOML: key = value, with strings in double quotes";

  // Returns the text without a byte-order mark or comments (whose encoding is then irrelevant) and with plain
  // spaces for no-break spaces. Throws if it is too large, nests too deeply or has other non-ASCII characters
  // outside strings and comments.
  std::string screen_text() const {
    if (text_.size() > limits_.max_size) {
      throw InputError(fmt::format("{} is larger than {} bytes", source_name_, limits_.max_size));
    }
    if (text_.find('\0') != std::string_view::npos) {
      throw InputError(fmt::format("{} is not UTF-8 text; save it as UTF-8", source_name_));
    }
    std::string screened;
    const auto get_line_number = [&] { return 1 + std::ranges::count(screened, '\n'); };
    int bracket_depth = 0;
    int dot_count = 0;  // in the current key or value
    std::string_view rest = text_;
    if (rest.starts_with(kByteOrderMark)) rest.remove_prefix(kByteOrderMark.size());
    while (!rest.empty()) {
      const char character = rest.front();
      if (rest.starts_with(kNoBreakSpace)) {
        screened += ' ';
        rest.remove_prefix(kNoBreakSpace.size());
        continue;
      }
      if (!is_ascii(character)) {
        throw_error(get_line_number(), "non-ASCII character outside a string; use plain quotes and spaces");
      }
      if (character == '[' || character == '{') ++bracket_depth;
      if (character == ']' || character == '}') bracket_depth = std::max(bracket_depth - 1, 0);
      if (character == '.') ++dot_count;
      if (character == '\n' || character == ',' || character == '=') dot_count = 0;
      if (bracket_depth + dot_count > kMaxDepth) {
        throw_error(get_line_number(), fmt::format("nested deeper than {} levels; flatten it", kMaxDepth));
      }
      const size_t size = std::max<size_t>(get_literal_size(rest), 1);
      if (character != '#') {
        const std::string escaped = escape_string(rest.substr(0, size));
        if (escaped.empty())
          throw_error(
              get_line_number(),
              fmt::format("a string is unterminated, has a bad escape or is not UTF-8; {}", kSyntaxAdvice));
        screened += escaped;
      }
      rest.remove_prefix(size);
    }
    return screened;
  }

  [[noreturn]] void throw_error(size_t line_number, std::string_view problem) const {
    std::string message = fmt::format("{}:{}: {}", source_name_, line_number, problem);
    if (!limits_.contains_secrets) {
      std::istringstream lines(text_);
      std::string line;
      for (size_t index = 0; index < line_number; ++index) std::getline(lines, line);
      message += fmt::format("\n  {}", trim_whitespace(line).substr(0, kMaxQuotedLength));
    }
    throw InputError(message);
  }

  std::string text_;
  std::string_view source_name_;
  TomlLimits limits_;
};

}  // namespace

class TomlConverter {
 public:
  TomlConverter(std::string_view source_name, bool is_secret)
      : source_name_(source_name), is_secret_(is_secret) {}

  TomlValue convert_node(const toml::node& node, std::string_view key) const {
    TomlValue value;
    value.is_secret_ = is_secret_;
    value.key_ = key;
    value.location_ = key.empty() ? std::string(source_name_)
                                  : fmt::format("{}:{}", source_name_, node.source().begin.line);
    node.visit([&](const auto& concrete) { assign_contents(concrete, value); });
    return value;
  }

 private:
  using Type = TomlValue::Type;

  void assign_contents(const toml::table& table, TomlValue& value) const {
    std::vector<std::pair<std::string_view, const toml::node*>> members;
    for (const auto& [key, member] : table) members.emplace_back(key.str(), &member);
    std::ranges::sort(members, [](const auto& left, const auto& right) {
      return left.second->source().begin < right.second->source().begin;
    });
    for (const auto& [key, member] : members) value.children_.push_back(convert_node(*member, key));
  }

  void assign_contents(const toml::array& array, TomlValue& value) const {
    value.type_ = Type::kArray;
    for (const toml::node& element : array) value.children_.push_back(convert_node(element, value.key_));
  }

  template <class Scalar>
  void assign_contents(const toml::value<Scalar>& scalar, TomlValue& value) const {
    if constexpr (std::is_same_v<Scalar, std::string>) {
      value.type_ = Type::kString;
      value.text_ = trim_whitespace(*scalar);
    } else if constexpr (std::is_arithmetic_v<Scalar>) {
      value.type_ = scalar.is_integer()   ? Type::kInteger
                    : scalar.is_boolean() ? Type::kBoolean
                                          : Type::kFloat;
      value.text_ = fmt::format("{}", *scalar);
    } else {
      value.type_ = Type::kDateTime;
      value.text_ = (std::ostringstream() << *scalar).str();
    }
  }

  std::string_view source_name_;
  bool is_secret_;
};

TomlValue parse_toml(std::string_view text, std::string_view source_name, const TomlLimits& limits) {
  TomlLimits effective_limits = limits;
  effective_limits.contains_secrets |= resembles_secret_file(text);
  return TomlConverter(source_name, effective_limits.contains_secrets)
      .convert_node(Document(text, source_name, effective_limits).parse(), "");
}

}  // namespace syntick
