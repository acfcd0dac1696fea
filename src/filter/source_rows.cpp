#include "filter/source_rows.hpp"

#include <arpa/inet.h>
#include <fmt/format.h>

#include <algorithm>
#include <regex>

#include "base/errors.hpp"
#include "base/text.hpp"

namespace syntick {
namespace {

constexpr size_t kMaxQuotedSize = 100;  // of a field in an error message
constexpr size_t kMaxHeaderRowCount = 10;
constexpr size_t kMaxFieldCount = 1000;
constexpr size_t kDelimiterSampleSize = size_t{64} * 1024;
constexpr size_t kMaxLookaheadSize = size_t{64} * 1024;  // keeps the time linear in the file's size
constexpr std::string_view kDelimiters = "\t|;,";
constexpr std::string_view kSeparators = "\t|;, \r\n";
constexpr std::string_view kLineBreaks = "\r\n";
constexpr size_t kNotFound = std::string_view::npos;

bool has_only(std::string_view text, std::string_view characters) {
  return text.find_first_not_of(characters) == kNotFound;
}

std::string_view get_text_before(std::string_view text, std::string_view separators) {
  return text.substr(0, text.find_first_of(separators));
}

// Removes the text up to the first of `separators`, and that separator. Returns the text.
std::string_view take_text(std::string_view& text, std::string_view separators) {
  const std::string_view part = get_text_before(text, separators);
  text.remove_prefix(std::min(text.size(), part.size() + 1));
  return part;
}

// The one that most lines have outside comments.
char detect_delimiter(std::string_view text) {
  size_t line_counts[kDelimiters.size()] = {};
  for (text = text.substr(0, kDelimiterSampleSize); !text.empty();) {
    const std::string_view line = get_text_before(take_text(text, kLineBreaks), "#");
    for (size_t index = 0; index < kDelimiters.size(); ++index)
      line_counts[index] += line.find(kDelimiters[index]) != kNotFound;
  }
  const size_t* highest = std::ranges::max_element(line_counts);
  return *highest == 0 ? '\n' : kDelimiters[highest - line_counts];
}

// `text` starts with a quote. Two adjacent quotes inside it stand for one.
size_t find_closing_quote(std::string_view text) {
  size_t index = text.find('"', 1);
  while (index != kNotFound && text.substr(index).starts_with("\"\"")) index = text.find('"', index + 2);
  return index;
}

// True also for a mistyped address, but not for a date, a time or a MAC address.
bool resembles_address(std::string_view field) {
  return (std::ranges::count(field, '.') >= 3 || std::ranges::count(field, ':') >= 6 ||
          field.find("::") != kNotFound) &&
         has_only(field, "0123456789.:abcdefABCDEF/[]");
}

// Such as 10.0.19045.1, or a mistyped IPv4 address.
bool is_version_number(std::string_view field) {
  in_addr address;
  return field.find_first_of(":/") == kNotFound &&
         inet_pton(AF_INET, std::string(field).c_str(), &address) != 1;
}

bool names_version_column(std::string_view field) {
  static const std::regex pattern("version|build|release|(^|[^a-z])ver$", std::regex::icase);
  field = field.substr(0, kMaxQuotedSize);
  return std::regex_search(field.begin(), field.end(), pattern);
}

bool is_null_marker(std::string_view field) {
  constexpr std::string_view kMarkers[] = {"NULL", "null", "\\N", "(null)", "[NULL]", "<null>",
                                           "None", "NaN",  "NA",  "N/A",    "#N/A",   "-"};
  return std::ranges::count(kMarkers, field) != 0;
}

Prefix parse_source(std::string_view field) {
  field = field.substr(0, kMaxQuotedSize);
  if (field.starts_with('[') && field.ends_with(']')) return parse_prefix(field.substr(1, field.size() - 2));
  const bool has_port = field.starts_with('[') || std::ranges::count(field, ':') == 1;
  return has_port ? Prefix{parse_endpoint(field).address, 8 * sizeof(Address)} : parse_prefix(field);
}

}  // namespace

SourceRowReader::SourceRowReader(std::string_view text) : rest_(text), delimiter_(detect_delimiter(text)) {}

std::optional<Prefix> SourceRowReader::read_row() {
  split_fields();
  if (has_ambiguous_quote_) {
    throw InputError(fmt::format(
        "a quote on this line ends on line {}, and encloses what may be other rows; remove the quote, or "
        "export only the address column",
        next_line_number_ - 1));
  }
  const Field* source = nullptr;
  const Field* malformed = nullptr;
  for (const Field& field : fields_) {
    if (!is_candidate(field)) continue;
    if (is_version_number(field.text)) {
      if (malformed == nullptr || field.column == address_column_) malformed = &field;
    } else if (source == nullptr) {
      source = &field;
    } else {
      throw InputError(fmt::format(
          "has the addresses {} and {}; keep one client's address on each line, or name a column of version "
          "numbers \"version\" in a header row",
          source->text.substr(0, kMaxQuotedSize), field.text.substr(0, kMaxQuotedSize)));
    }
  }
  if (source != nullptr) {
    address_column_ = source->column;
    return parse_source(source->text);
  }
  if (is_table_frame() || fields_[0].text.starts_with('#')) return std::nullopt;
  if (address_column_ && is_null_column(*address_column_) &&
      (malformed == nullptr || malformed->column != address_column_))
    return std::nullopt;
  if (malformed != nullptr) return parse_source(malformed->text);  // throws
  check_header();
  return std::nullopt;
}

void SourceRowReader::split_fields() {
  line_number_ = next_line_number_++;
  fields_.clear();
  last_column_ = 0;
  has_ambiguous_quote_ = false;
  while (!rest_.empty() && kLineBreaks.find(rest_.front()) == kNotFound) {
    if (rest_.starts_with(kByteOrderMark)) {  // concatenated files have one each
      rest_.remove_prefix(kByteOrderMark.size());
      continue;
    }
    if (starts_comment()) {
      rest_.remove_prefix(get_text_before(rest_, kLineBreaks).size());
      break;
    }
    last_column_ += rest_.front() == delimiter_;
    size_t size = measure_quoted_field();
    if (size == 0) size = get_text_before(rest_, kSeparators).size();
    std::string_view field = rest_.substr(0, size);
    next_line_number_ += std::ranges::count(field, '\n');
    if (size >= 2 && field.front() == field.back() && has_only(field.substr(0, 1), "\"'"))
      field = field.substr(1, size - 2);
    field = trim_whitespace(field);
    if (!field.empty() && fields_.size() < kMaxFieldCount) fields_.push_back({field, last_column_});
    rest_.remove_prefix(std::max<size_t>(size, 1));
  }
  rest_.remove_prefix(rest_.starts_with("\r\n") ? 2 : std::min<size_t>(rest_.size(), 1));
}

// A player's name may start with '#' too.
bool SourceRowReader::starts_comment() const {
  if (rest_.front() != '#' || fields_.size() == kMaxFieldCount) return false;
  const std::string_view text = get_text_before(rest_.substr(1, kMaxLookaheadSize), kLineBreaks);
  const bool is_last_column = text.find(delimiter_) == kNotFound;
  if (fields_.empty() && last_column_ == 0)
    return is_last_column || text.starts_with(' ') || resembles_address(get_text_before(text, kSeparators));
  return is_last_column &&
         std::ranges::any_of(fields_, [this](const Field& field) { return is_candidate(field); });
}

// Returns 0 unless a quoted field starts here.
size_t SourceRowReader::measure_quoted_field() {
  const size_t end =
      rest_.front() == '"' ? find_closing_quote(rest_.substr(0, kMaxLookaheadSize)) : kNotFound;
  if (end == kNotFound) return 0;
  const std::string_view field = rest_.substr(0, end + 1);
  // mysql and psql separate columns with these, and quote nothing.
  const bool may_be_unquoted = delimiter_ == '\t' || delimiter_ == '|';
  if (!may_be_unquoted && field.find_first_of(kLineBreaks) == kNotFound) return field.size();
  const char separators[] = {delimiter_ == '\n' ? ' ' : delimiter_, '\r', '\n'};
  for (std::string_view columns = field; !columns.empty();) {
    if (!resembles_address(trim_whitespace(take_text(columns, {separators, std::size(separators)}))))
      continue;
    if (may_be_unquoted && field.find(delimiter_) != kNotFound) return 0;
    has_ambiguous_quote_ = true;
  }
  return field.size();
}

bool SourceRowReader::is_candidate(const Field& field) const {
  return resembles_address(field.text) && std::ranges::count(version_columns_, field.column) == 0;
}

bool SourceRowReader::is_null_column(size_t column) const {
  const auto is_in_column = [column](const Field& field) { return field.column == column; };
  return column <= last_column_ && (std::ranges::none_of(fields_, is_in_column) ||
                                    std::ranges::any_of(fields_, [&](const Field& field) {
                                      return is_in_column(field) && is_null_marker(field.text);
                                    }));
}

// An empty row, or the rules and the row count with which a database's client frames a table.
bool SourceRowReader::is_table_frame() const {
  constexpr std::string_view kCountUnits[] = {"row", "rows", "row)", "rows)", "row(s)"};
  if (fields_.size() >= 2 && has_only(fields_[0].text, "(0123456789") &&
      std::ranges::count(kCountUnits, fields_[1].text) != 0)
    return true;
  return std::ranges::all_of(fields_, [](const Field& field) { return has_only(field.text, "-+="); });
}

// Titles and column names precede the data, and concatenated exports repeat them.
void SourceRowReader::check_header() {
  if (std::ranges::count(header_rows_, fields_) != 0) return;
  std::string text;
  for (const Field& field : fields_)
    (text += text.empty() ? "" : " ") += field.text.substr(0, kMaxQuotedSize);
  text.resize(std::min(text.size(), kMaxQuotedSize));
  if (text.find('\0') != kNotFound) throw InputError("has a NUL byte; save the file as UTF-8");
  // Until the first address, a NULL in any column may stand for one.
  bool has_null = false;
  for (size_t column = 0; column <= std::min(last_column_, kMaxFieldCount); ++column)
    has_null |= is_null_column(column);
  const bool is_mistyped_address = std::isdigit(static_cast<uint8_t>(text.front())) != 0 &&
                                   fields_.front().text.find_first_of(".:") != kNotFound;
  const bool is_header = !is_mistyped_address && header_rows_.size() < kMaxHeaderRowCount;
  if (address_column_ || !(is_header || has_null)) {
    throw InputError(
        fmt::format("expected an IP address such as 192.0.2.1 or 2001:db8::1, got \"{}\"", text));
  }
  if (!is_header) return;
  header_rows_.push_back(fields_);
  if (last_column_ == 0) return;
  // A row of column names replaces what a title has suggested.
  if (!has_null) version_columns_.clear();
  for (const Field& field : fields_) {
    if (names_version_column(field.text)) version_columns_.push_back(field.column);
  }
}

}  // namespace syntick
